package tokenfile

import (
	"regexp"
	"strings"
)

// This file recognizes the columns that an enrollment does not read, and cannot safely ignore either.

const (
	ignoreColumnRemedy = "or pass its name to --ignore-column"
	spendWords         = `(spen[dt]|spends|spending|budget|allowance)`
	timeUnits          = `(time|seconds|minutes|hours|days|nights|weeks|months|years)`
)

var (
	wordPattern = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+`)
	// The word patterns match whole words, so that "sepsis", "suspended" and "priority" do not match.
	privacyWordPattern = regexp.MustCompile(` (eps|ε|rdp|rho|ρ|dp) |^ (prior|previous|used|consumed) $`)
	spendWordPattern   = regexp.MustCompile(` ` + spendWords + ` `)
	// spendNamePattern matches a normalized name, which has no word boundaries.
	spendNamePattern = regexp.MustCompile(`epsilon|r[eé]nyi|zcdp|privacy(loss|cost|budget|spen|us|consum)|` +
		`^(prior|prev|previous|previously|past|already|total)(spen|eps|rdp|rho|budget)|^(prior|previous)(cost|loss)|` +
		`^(eps|rdp|rho|budget|allowance)(spen|used|consum)`)
	// otherUnitPattern exempts money, and a unit of time next to the spend word, as in "days_spent".
	otherUnitPattern = regexp.MustCompile(` (usd|eur|gbp|` + timeUnits + ` ` + spendWords + `|` + spendWords + ` ` + timeUnits + `) `)
	// periodPattern matches a word of time that is no unit, as in "all_time_spend" and "12_months_spend".
	periodPattern       = regexp.MustCompile(` (all|life|over|last|past|prior|previous|earlier|\d+) ` + timeUnits + ` `)
	wordOrNumberPattern = regexp.MustCompile(wordPattern.String() + `|\d+`)

	recordNamePattern = regexp.MustCompile(`^(id|pid|mrn)$|^(source|local|hospital)?` +
		`(record|rec|medicalrecord|patient|pat|person|subject|member|participant|individual)` +
		`(id|identifier|key|number|num|no|nr|mrn|uuid)?$`)
	ruleNamePattern = regexp.MustCompile(`^(token|match|matching|linkage)?rule(id|name|number)?$|^token(type|name|kind)$`)
)

// isSpendName reports whether a column's name, as the file spells it, suggests privacy spend.
func isSpendName(name string) bool {
	joinMatches := func(pattern *regexp.Regexp) string {
		return " " + strings.ToLower(strings.Join(pattern.FindAllString(name, -1), " ")) + " "
	}
	words, withoutPeriods := joinMatches(wordPattern), periodPattern.ReplaceAllString(joinMatches(wordOrNumberPattern), " period ")
	return privacyWordPattern.MatchString(words) || spendNamePattern.MatchString(normalizeName(name)) ||
		spendWordPattern.MatchString(words) && !otherUnitPattern.MatchString(withoutPeriods)
}

// isMissingValue reports whether a cell is empty, or holds what an export writes for a missing value.
func isMissingValue(text string) bool {
	switch strings.ToLower(text) {
	case "", "-", "na", "n/a", "nan", "null", "none", "unknown", `\n`:
		return true
	}
	return false
}
