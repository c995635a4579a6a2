package dataframe

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser"
	"github.com/expr-lang/expr/parser/lexer"
	"golang.org/x/text/unicode/norm"
)

// Limits of an expression.
const (
	MaxExpressionBytes = 4096
	// MaxOperationCount bounds the passes over the table. A list after "in" counts as one operand.
	MaxOperationCount = 256
)

// Operators that have no symbol of their own.
const (
	columnOperator      = "column"
	constantOperator    = "constant"
	negateOperator      = "negate"
	isMissingOperator   = "== nil"
	conditionalOperator = "?:"
)

// Expression is a formula over the columns of one row. It is immutable.
//
// The syntax is a subset of github.com/expr-lang/expr, which parses it. The subset has no loop, pattern or growing value, and
// every operand is evaluated for every row. So a researcher cannot make one patient's record fail or delay the computation,
// which the service would see.
type Expression struct {
	source      string
	root        *operation
	columnNames []string
	// OperationCount is the number of operators and operands.
	OperationCount int
}

type operation struct {
	operator string
	operands []*operation
	// name is set for columnOperator, and constant for constantOperator. For "in", constant has the list.
	name     string
	constant *Column
}

// ParseExpression checks the syntax of source. Column names are in any letter case. [Frame.Evaluate] checks the types.
func ParseExpression(source string) (*Expression, error) {
	if len(source) > MaxExpressionBytes {
		return nil, fmt.Errorf("expression has %d bytes, expected at most %d", len(source), MaxExpressionBytes)
	}
	if HasControlCharacter(source) {
		return nil, fmt.Errorf("%.200q has a control character, expected printable text and line ends", source)
	}
	if err := checkTokens(source); err != nil {
		return nil, fmt.Errorf("%.200q: %w", source, err)
	}
	tree, err := parser.Parse(source)
	if syntaxError, isSyntaxError := errors.AsType[*file.Error](err); isSyntaxError {
		return nil, fmt.Errorf("%.200q, at character %d: %.200q; write conditions as in age >= 65 and sex == 'F'",
			source, syntaxError.From+1, syntaxError.Message)
	}
	converter := converter{columnNames: map[string]bool{}}
	expression := &Expression{source: source}
	if err == nil {
		expression.root, err = converter.convertNode(tree.Node)
	}
	if err != nil {
		return nil, fmt.Errorf("%.200q: %w", source, err)
	}
	expression.columnNames, expression.OperationCount = slices.Sorted(maps.Keys(converter.columnNames)), converter.operationCount
	return expression, nil
}

// checkTokens refuses what the library reads otherwise than common languages do, and what its syntax tree no longer shows.
// The parser reports the lexer's errors.
func checkTokens(source string) error {
	tokens, _ := lexer.Lex(file.NewSource(source))
	// hasOperator has one element for the expression, and one for each open bracket.
	characters, hasOperator := []rune(source), []bool{false}
	for _, token := range tokens {
		switch depth := len(hasOperator) - 1; {
		case token.Is(lexer.String):
			clear(characters[token.From:token.To])
		case token.Is(lexer.Bracket, "(", "[", "{"):
			hasOperator = append(hasOperator, false)
		case token.Is(lexer.Bracket):
			hasOperator = hasOperator[:max(depth, 1)]
		case token.Is(lexer.Operator, "??") && hasOperator[depth]:
			return errors.New("?? follows another operator, which is ambiguous: write (a > b) ?? c or a > (b ?? c)")
		case token.Is(lexer.Operator):
			hasOperator[depth] = !token.Is(lexer.Operator, "??", "?", ":", ",")
		}
	}
	if code := string(characters); len(tokens) > 0 && (strings.Contains(code, "//") || strings.Contains(code, "/*")) {
		return errors.New("it has a comment, which starts with // or /*; write floor(a / b) for a division that rounds down")
	}
	return nil
}

// HasControlCharacter reports whether a terminal would interpret text, and could then show a reviewer something else.
func HasControlCharacter(text string) bool {
	return strings.ContainsFunc(text, func(character rune) bool {
		return unicode.IsControl(character) && character != '\n' && character != '\t' || unicode.Is(unicode.Bidi_Control, character)
	})
}

// ListColumns returns the names of the columns that the expression reads, in lower case and in ascending order.
func (expression *Expression) ListColumns() []string { return slices.Clone(expression.columnNames) }

// converter turns the library's syntax tree into operations, and refuses everything outside the subset.
type converter struct {
	operationCount int
	columnNames    map[string]bool
}

var operatorAliases = map[string]string{"&&": "and", "||": "or", "!": "not", "^": "**"}

func resolveAlias(operator string) string {
	if resolved, found := operatorAliases[operator]; found {
		return resolved
	}
	return operator
}

func (converter *converter) convertNode(node ast.Node) (*operation, error) {
	// The parser shares the middle operand of a < b < c, so the count can exceed the tree's size.
	if converter.operationCount++; converter.operationCount > MaxOperationCount {
		return nil, fmt.Errorf("the expression has more than %d operators and operands", MaxOperationCount)
	}
	if constant := convertConstant(node); constant != nil {
		return &operation{operator: constantOperator, constant: constant}, nil
	}
	switch node := node.(type) {
	case *ast.IdentifierNode:
		name := strings.ToLower(node.Value)
		converter.columnNames[name] = true
		return &operation{operator: columnOperator, name: name}, ValidateName("a column's name", name)
	case *ast.UnaryNode:
		switch node.Operator {
		case "+":
			return converter.convertNode(node.Node)
		case "-":
			return converter.convertOperands(negateOperator, node.Node)
		}
		return converter.convertOperands(resolveAlias(node.Operator), node.Node)
	case *ast.BinaryNode:
		return converter.convertBinary(node)
	case *ast.ConditionalNode:
		return converter.convertOperands(conditionalOperator, node.Cond, node.Exp1, node.Exp2)
	case *ast.BuiltinNode:
		return converter.convertCall(node.Name, node.Arguments)
	case *ast.CallNode:
		if callee, isName := node.Callee.(*ast.IdentifierNode); isName {
			return converter.convertCall(callee.Value, node.Arguments)
		}
	case *ast.NilNode:
		return nil, errors.New("nil is valid only after == or !=")
	}
	return nil, errors.New("expected only columns, numbers, text in quotes, operators and functions")
}

func (converter *converter) convertOperands(operator string, nodes ...ast.Node) (*operation, error) {
	result := &operation{operator: operator}
	for _, node := range nodes {
		operand, err := converter.convertNode(node)
		if err != nil {
			return nil, err
		}
		result.operands = append(result.operands, operand)
	}
	return result, nil
}

func (converter *converter) convertCall(name string, arguments []ast.Node) (*operation, error) {
	argumentCount, found := argumentCounts[name]
	if !found {
		return nil, fmt.Errorf("function is %.64q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(argumentCounts)), ", "))
	}
	if len(arguments) != argumentCount {
		return nil, fmt.Errorf("%s has %d arguments, expected %d", name, len(arguments), argumentCount)
	}
	return converter.convertOperands(name, arguments...)
}

func (converter *converter) convertBinary(node *ast.BinaryNode) (*operation, error) {
	operator := resolveAlias(node.Operator)
	_, isNil := node.Right.(*ast.NilNode)
	left, isUnary := node.Left.(*ast.UnaryNode)
	switch {
	case isNil && isUnary && resolveAlias(left.Operator) == "not":
		// The parser applies not first, and SQL and Python apply it last.
		return nil, errors.New("not before a comparison with nil is ambiguous: write x != nil or x == nil")
	case isNil && operator == "==":
		return converter.convertOperands(isMissingOperator, node.Left)
	case isNil && operator == "!=":
		isMissing, err := converter.convertOperands(isMissingOperator, node.Left)
		return &operation{operator: "not", operands: []*operation{isMissing}}, err
	case operator == "in":
		result, err := converter.convertOperands(operator, node.Left)
		if err == nil {
			result.constant, err = convertList(node.Right)
		}
		return result, err
	case operator == "??" || numberOperators[operator] != nil || comparisons[operator] != nil || textOperators[operator] != nil ||
		logicalOperators[operator] != nil:
		return converter.convertOperands(operator, node.Left, node.Right)
	}
	return nil, fmt.Errorf("operator %s is not supported", operator)
}

// convertConstant returns a column with one value, or nil if node is not a literal.
func convertConstant(node ast.Node) *Column {
	switch node := node.(type) {
	case *ast.IntegerNode:
		return &Column{Type: Number, Values: []float64{float64(node.Value)}}
	case *ast.FloatNode:
		return &Column{Type: Number, Values: []float64{node.Value}}
	case *ast.BoolNode:
		return &Column{Type: Boolean, Values: []float64{ConvertBoolean(node.Value)}}
	case *ast.StringNode:
		return &Column{Type: Text, Values: []float64{0}, Texts: []string{norm.NFC.String(node.Value)}}
	case *ast.UnaryNode:
		if constant := convertConstant(node.Node); node.Operator == "-" && constant != nil && constant.Type == Number {
			return &Column{Type: Number, Values: []float64{-constant.Values[0]}}
		}
	}
	return nil
}

func convertList(node ast.Node) (*Column, error) {
	errList := errors.New("in needs a list of constants of one type, such as [1, 2] or ['F', 'M']")
	array, isArray := node.(*ast.ArrayNode)
	if !isArray || len(array.Nodes) == 0 {
		return nil, errList
	}
	list := &Column{}
	for index, node := range array.Nodes {
		element := convertConstant(node)
		if element == nil || index > 0 && element.Type != list.Type {
			return nil, errList
		}
		list.Type, list.Values = element.Type, append(list.Values, element.Values[0]+float64(len(list.Texts)))
		list.Texts = append(list.Texts, element.Texts...)
	}
	return list, nil
}
