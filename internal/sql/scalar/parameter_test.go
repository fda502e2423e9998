package scalar

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func bindWithParameter(text string, parameter Parameter) (*Context, *Expr, error) {
	ctx := newTestContext()
	ctx.Parameters = []Parameter{parameter}
	node, err := bindText(&Binder{Signature: NewSignature(ctx.Parameters)}, text)
	return ctx, node, err
}

func TestDecimalParameterWithAnExponentStaysExact(t *testing.T) {
	for text, expected := range map[string]string{
		"0E-8": "12345678901.23456789", "1E-8": "12345678901.23456788", "1.5e+3": "12345677401.23456789", "-1.10": "12345678902.33456789",
	} {
		parameter, isValid := ParseDecimalParameter(text)
		require.True(t, isValid, text)
		require.Equal(t, expected, describeResult(bindWithParameter("GREATEST(12345678901.23456789 - ?, 0)", parameter)), text)
	}
	for _, text := range []string{"", "NaN", "1x", "1E+65"} {
		_, isValid := ParseDecimalParameter(text)
		require.False(t, isValid, text)
	}
}

func TestWholeDoubleParameterComparesExactlyWithAnInteger(t *testing.T) {
	for _, text := range []string{"7 = ?", "7 IN (?, 8)", "7 BETWEEN ? AND 8"} {
		ctx, node, err := bindWithParameter(text, NewDoubleParameter(7))
		require.Equal(t, "1", describeResult(ctx, node, err), text)
		require.False(t, node.Comparator().IsApproximate(), text)
	}
}
