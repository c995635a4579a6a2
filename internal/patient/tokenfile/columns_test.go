package tokenfile

import (
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// checkRefusal also checks that the file is accepted once column is ignored, and outside an enrollment.
func checkRefusal(t *testing.T, text, column, expectedText string) {
	t.Helper()
	text = expandTokens(text)
	_, err := readRows(text, hexOptions)
	if err == nil || !strings.Contains(err.Error(), expectedText) || strings.Contains(err.Error(), "secret") {
		t.Errorf("column %q: error %v, expected %q and no record ID", column, err, expectedText)
	}
	ignoring := hexOptions
	ignoring.IgnoredColumns = []string{strings.ToUpper(column)}
	for _, options := range []Options{ignoring, {}} {
		if _, err := readRows(text, options); err != nil {
			t.Errorf("column %q with options %+v: %v", column, options, err)
		}
	}
}

func TestEnrollmentRefusesUnreadSpendColumns(t *testing.T) {
	for _, name := range []string{
		"epsilon_spent", "Epsilon Spent", "EPSILONSPENT", "epsSpent", "spent_eps", "ε", "epsilon", "budget_used",
		"privacy_loss", "PrivacyCost", "rdp", "rho_spent", "Rényi spend", "already_spent", "prior", "prior_spent",
		"prior_spend_units", "remaining_budget", "spend_to_date", "DP cost", "used allowance",
		"prior_spend_all_time", "Epsilon spent (last 5 years)", "LifeTimeEpsilon", "eps_30_days", "spent_all_time",
		"spent_in_prior_years", "spent_previous_years", "spend_12_months", "spend_at_export_time", "all_time_spend", "12_months_spend",
	} {
		checkRefusal(t, "token,"+name+"\n$A,1\n", name, "would be ignored")
		checkRefusal(t, "token,prior_spend,"+name+"\n$A,0.5,1\n$B,,1\n", name, "line 3: prior_spend is empty or 0")
	}
}

func TestEnrollmentIgnoresPriorSpendColumnByExactName(t *testing.T) {
	checkRefusal(t, "token,Prior Spend ($)\n$A,1.5\n", "Prior Spend ($)", "has a unit")
	options := hexOptions
	options.IgnoredColumns = []string{"Prior Spend ($)"}
	for text, expectedUnits := range map[string]uint64{
		"token,Prior Spend ($)\n$A,1.5\n": 0, "token,Prior Spend ($),prior_spend\n$A,1.5,0.5\n": 5e14,
	} {
		if rows, err := readRows(expandTokens(text), options); err != nil || rows[0].PriorSpendUnits != expectedUnits {
			t.Errorf("file %q: rows %v, error %v; expected %d units", text, rows, err, expectedUnits)
		}
	}
	if _, err := readRows(expandTokens("token,prior_spend\n$A,1\n"), options); err == nil || !strings.Contains(err.Error(), "exact name") {
		t.Errorf("error %v, expected a refusal of the inexact name", err)
	}
}

func TestEnrollmentRefusesSeveralTokensForOneRecord(t *testing.T) {
	for _, name := range []string{"RecordId", "record_id", "Patient ID", "MRN", "person_id", "PAT_ID", "subject", "id"} {
		checkRefusal(t, "token,"+name+"\n$A,secret\n$A,other\n$B, secret\n", name,
			"line 4: record repeats line 2 with a different token")
	}
	for _, name := range []string{"RuleId", "rule", "token_type"} {
		checkRefusal(t, name+",token\nT1,$A\nT2,$B\n", name, "another linkage rule than on line 2")
	}
}

func TestEnrollmentAcceptsUnrelatedAndConsistentColumns(t *testing.T) {
	for _, text := range []string{
		"token,sepsis,steps,suspended,priority,prior_stroke,days_spent,cirrhosis,total_cost\n$A,1,1,1,1,1,1,1,1\n",
		"token,total_time_spent,SpentHours,spend_2019_usd\n$A,1,1,1\n",
		"token,prior_spend,epsilon_spent\n$A,0.5,1\n$B,,0.0\n",
		"RuleId,Token,RecordId,site_id\nT1,$A,1,7\nT1,$A,1,7\nt1,$A,2,7\nT1,$B,3,7\n",
		"token,mrn\n$A,\n$B,\n$A,NULL\n$B,NULL\n",
		"token,mrn,id\n$A,1,2\n$B,2,1\n",
	} {
		if _, err := readRows(expandTokens(text), hexOptions); err != nil {
			t.Errorf("file %q: %v", text, err)
		}
	}
}

func TestEnrollmentLimitsRecordColumns(t *testing.T) {
	_, err := readRows("token"+strings.Repeat(",id", maxRecordColumnCount+1)+"\n"+hexA, hexOptions)
	if err == nil || !strings.Contains(err.Error(), "9 columns identify a record") {
		t.Errorf("error %v, expected the limit on record columns", err)
	}
}

func TestParseTokenRecognizesThePlaceholderInEitherEncoding(t *testing.T) {
	for _, encoding := range []identity.TokenEncoding{identity.TokenEncodingHex, identity.TokenEncodingBase64} {
		for _, text := range []string{strings.Repeat("0", 64), strings.Repeat("A", 43) + "="} {
			if _, err := ParseToken(text, encoding); err == nil || !strings.Contains(err.Error(), "all zeros") {
				t.Errorf("%s as %s: error %v, expected the placeholder to be named", text, encoding, err)
			}
		}
	}
}
