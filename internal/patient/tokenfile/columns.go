package tokenfile

import (
	"regexp"
	"strings"
)

// This file recognizes the columns that an enrollment does not read, and cannot safely ignore either.

const ignoreColumnRemedy = "or pass its name to --ignore-column"

var (
	wordPattern = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+`)
	// The word patterns match whole words, so that "sepsis", "suspended" and "priority" do not match.
	privacyWordPattern = regexp.MustCompile(` (eps|ε|rdp|rho|ρ|dp) |^ (prior|previous|used|consumed) $`)
	spendWordPattern   = regexp.MustCompile(` (spen[dt]|spends|spending|budget|allowance) `)
	// spendNamePattern matches a normalized name, which has no word boundaries.
	spendNamePattern = regexp.MustCompile(`epsilon|r[eé]nyi|zcdp|privacy(loss|cost|budget|spen|us|consum)|` +
		`^(prior|prev|previous|previously|past|already|total)(spen|eps|rdp|rho|budget)|^(prior|previous)(cost|loss)|` +
		`^(eps|rdp|rho|budget|allowance)(spen|used|consum)`)
	// otherUnitPattern exempts time and money from spendWordPattern, as in "days_spent".
	otherUnitPattern = regexp.MustCompile(` (time|seconds|minutes|hours|days|nights|weeks|months|years|usd|eur|gbp) `)
	// periodPattern matches a word of time that is no unit, as in "spent_all_time" and "spent_last_5_years".
	periodPattern = regexp.MustCompile(` (all|life|over|last|past) (time|days|weeks|months|years) `)

	recordNamePattern = regexp.MustCompile(`^(id|pid|mrn)$|^(source|local|hospital)?` +
		`(record|rec|medicalrecord|patient|pat|person|subject|member|participant|individual)` +
		`(id|identifier|key|number|num|no|nr|mrn|uuid)?$`)
	ruleNamePattern = regexp.MustCompile(`^(token|match|matching|linkage)?rule(id|name|number)?$|^token(type|name|kind)$`)
)

// isSpendName reports whether a column's name, as the file spells it, suggests privacy spend.
func isSpendName(name string) bool {
	words := " " + strings.ToLower(strings.Join(wordPattern.FindAllString(name, -1), " ")) + " "
	return privacyWordPattern.MatchString(words) || spendNamePattern.MatchString(normalizeName(name)) ||
		spendWordPattern.MatchString(words) && !otherUnitPattern.MatchString(periodPattern.ReplaceAllString(words, " "))
}

// isMissingValue reports whether a cell is empty, or holds what an export writes for a missing value.
func isMissingValue(text string) bool {
	switch strings.ToLower(text) {
	case "", "-", "na", "n/a", "nan", "null", "none", "unknown", `\n`:
		return true
	}
	return false
}
