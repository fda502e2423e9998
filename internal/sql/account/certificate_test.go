package account

import (
	"crypto/x509/pkix"
	"encoding/asn1"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoValueImitatesAFurtherAttribute(t *testing.T) {
	organization := func(value string) pkix.AttributeTypeAndValue {
		return pkix.AttributeTypeAndValue{Type: asn1.ObjectIdentifier{2, 5, 4, 10}, Value: value}
	}
	for expected, name := range map[string]pkix.RDNSequence{
		`/O=a/O=b`:     {{organization("a")}, {organization("b")}},
		`/O=a+O=b`:     {{organization("a"), organization("b")}},
		`/O=a\/O=b`:    {{organization("a/O=b")}},
		`/O=a\+O=b`:    {{organization("a+O=b")}},
		`/O=a\\/O=b`:   {{organization(`a\`)}, {organization("b")}},
		`/O=g\xC3\xA5`: {{organization("gå")}},
		`/jurisdictionC=DE/dnQualifier=a`: {
			{{Type: asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 311, 60, 2, 1, 3}, Value: "DE"}}, {{Type: asn1.ObjectIdentifier{2, 5, 4, 46}, Value: "a"}},
		},
		`/1.2.3=a`: {{{Type: asn1.ObjectIdentifier{1, 2, 3}, Value: "a"}}},
	} {
		encoded, err := asn1.Marshal(name)
		require.NoError(t, err)
		actual, err := formatDistinguishedName(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
