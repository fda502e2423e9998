package account

import (
	"crypto/tls"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

// CheckTLS returns why the account refuses a connection with state, which is nil without TLS.
func (account *Account) CheckTLS(state *tls.ConnectionState) error {
	switch required := account.TLS; {
	case required.Level == parse.RequireNone:
		return nil
	case state == nil:
		return errors.New("the account requires TLS")
	case required.Level == parse.RequireSSL:
		return nil
	case len(state.VerifiedChains) == 0:
		return errors.New("the account requires a client certificate from an authority in sql.client_ca_file")
	default:
		certificate := state.VerifiedChains[0][0]
		return errors.Join(checkName("subject", required.Subject, certificate.RawSubject), checkName("issuer", required.Issuer, certificate.RawIssuer))
	}
}

func checkName(kind, expected string, encoded []byte) error {
	if expected == "" {
		return nil
	}
	actual, err := formatDistinguishedName(encoded)
	if err == nil && actual != expected {
		err = fmt.Errorf("certificate %s: expected %q, actual %q", kind, expected, actual)
	}
	return err
}

// attributeNames has OpenSSL's short names. Any other attribute is written as its object identifier.
var attributeNames = map[string]string{
	"2.5.4.3": "CN", "2.5.4.4": "SN", "2.5.4.5": "serialNumber", "2.5.4.6": "C", "2.5.4.7": "L", "2.5.4.8": "ST", "2.5.4.9": "street",
	"2.5.4.10": "O", "2.5.4.11": "OU", "2.5.4.12": "title", "2.5.4.13": "description", "2.5.4.15": "businessCategory", "2.5.4.17": "postalCode",
	"2.5.4.42": "GN", "2.5.4.97": "organizationIdentifier", "1.2.840.113549.1.9.1": "emailAddress",
	"2.5.4.18": "postOfficeBox", "2.5.4.20": "telephoneNumber", "2.5.4.41": "name", "2.5.4.43": "initials", "2.5.4.44": "generationQualifier",
	"2.5.4.45": "x500UniqueIdentifier", "2.5.4.46": "dnQualifier", "2.5.4.65": "pseudonym", "2.5.4.72": "role",
	"1.2.840.113549.1.9.2": "unstructuredName", "1.2.840.113549.1.9.8": "unstructuredAddress", "0.9.2342.19200300.100.1.3": "mail",
	"1.3.6.1.4.1.311.60.2.1.1": "jurisdictionL", "1.3.6.1.4.1.311.60.2.1.2": "jurisdictionST", "1.3.6.1.4.1.311.60.2.1.3": "jurisdictionC",
	"0.9.2342.19200300.100.1.1": "UID", "0.9.2342.19200300.100.1.25": "DC",
}

// formatDistinguishedName returns OpenSSL's one-line form, which MySQL compares. It also escapes backslashes, so that
// no value can imitate a further attribute.
func formatDistinguishedName(encoded []byte) (string, error) {
	var sequence pkix.RDNSequence
	if _, err := asn1.Unmarshal(encoded, &sequence); err != nil {
		return "", err
	}
	var text strings.Builder
	for _, set := range sequence {
		separator := "/"
		for _, attribute := range set {
			value, isText := attribute.Value.(string)
			name := attribute.Type.String()
			if !isText {
				return "", fmt.Errorf("certificate attribute %s is not text", name)
			} else if shortName, found := attributeNames[name]; found {
				name = shortName
			}
			text.WriteString(separator + name + "=")
			separator = "+"
			for _, character := range []byte(value) {
				switch {
				case character < ' ' || character > '~':
					fmt.Fprintf(&text, `\x%02X`, character)
				case character == '/' || character == '+' || character == '\\':
					text.Write([]byte{'\\', character})
				default:
					text.WriteByte(character)
				}
			}
		}
	}
	return text.String(), nil
}
