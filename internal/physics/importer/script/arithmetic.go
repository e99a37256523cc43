package script

import (
	"errors"
	"fmt"
	"math"
	"strings"
)

const degree = math.Pi / 180

// evaluate reads a number or an expression in reverse Polish notation, with angles in degrees.
func evaluate(text string) (float64, error) {
	if value, ok := parseNumber(text); ok {
		return value, nil
	}
	var stack []float64
	for _, word := range strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return r == ' ' || r == '\t' || r == ',' }) {
		top := len(stack) - 1
		if value, ok := parseNumber(word); ok {
			stack = append(stack, value)
		} else if word == "pi" {
			stack = append(stack, math.Pi)
		} else if f := unary(word); f != nil && top >= 0 {
			stack[top] = f(stack[top])
		} else if f := binary(word); f != nil && top >= 1 {
			stack = append(stack[:top-1], f(stack[top-1], stack[top]))
		} else if word == "swap" && top >= 1 {
			stack[top-1], stack[top] = stack[top], stack[top-1]
		} else {
			return 0, fmt.Errorf("%.40q is not a number, nor an operator with its operands before it", word)
		}
	}
	if len(stack) != 1 {
		return 0, errors.New("must be one number")
	}
	if math.IsNaN(stack[0]) || math.IsInf(stack[0], 0) {
		return 0, errors.New("the arithmetic has no finite result")
	}
	return stack[0], nil
}

func unary(name string) func(float64) float64 {
	return map[string]func(float64) float64{
		"sqrt": math.Sqrt, "ln": math.Log, "log10": math.Log10, "exp": math.Exp,
		"sqr":  func(x float64) float64 { return x * x },
		"inv":  func(x float64) float64 { return 1 / x },
		"sin":  func(x float64) float64 { return math.Sin(x * degree) },
		"cos":  func(x float64) float64 { return math.Cos(x * degree) },
		"tan":  func(x float64) float64 { return math.Tan(x * degree) },
		"asin": func(x float64) float64 { return math.Asin(x) / degree },
		"acos": func(x float64) float64 { return math.Acos(x) / degree },
		"atan": func(x float64) float64 { return math.Atan(x) / degree },
	}[name]
}

func binary(name string) func(y, x float64) float64 {
	return map[string]func(y, x float64) float64{
		"^":     math.Pow,
		"+":     func(y, x float64) float64 { return y + x },
		"-":     func(y, x float64) float64 { return y - x },
		"*":     func(y, x float64) float64 { return y * x },
		"/":     func(y, x float64) float64 { return y / x },
		"atan2": func(y, x float64) float64 { return math.Atan2(y, x) / degree },
	}[name]
}
