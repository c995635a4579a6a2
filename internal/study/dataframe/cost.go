package dataframe

import "cmp"

// operatorCosts has the operators that can take longer than a simple pass over a column, such as an addition, and the number of such
// passes that they can take. journal/fixed-load-time.md has the measurements.
var operatorCosts = map[string]int{
	"lower": 64, "**": 32, "in": 8, "contains": 8, "??": 8, conditionalOperator: 8, "exp": 4, "log": 4, "year": 4,
}

// EstimateCost returns the time that the expression can take for the slowest values, in simple passes over a column.
func (expression *Expression) EstimateCost() int {
	cost, _ := expression.root.estimateCost()
	return cost
}

// estimateCost also returns the number of columns whose Texts the result can have. A choice between two columns has the Texts of both,
// and an operator on text visits each of them.
func (operation *operation) estimateCost() (cost, textColumnCount int) {
	if operation.operator == columnOperator {
		return 1, 1
	}
	for _, operand := range operation.operands {
		operandCost, operandColumnCount := operand.estimateCost()
		cost, textColumnCount = cost+operandCost, textColumnCount+operandColumnCount
	}
	switch operator := operation.operator; {
	case operator == "lower" || operator == "??" || operator == conditionalOperator:
		return cost + max(1, operatorCosts[operator]*textColumnCount), textColumnCount
	case operator == "in" || comparisons[operator] != nil || textOperators[operator] != nil:
		return cost + cmp.Or(operatorCosts[operator], 1)*max(1, textColumnCount), 0
	default:
		return cost + cmp.Or(operatorCosts[operator], 1), 0
	}
}
