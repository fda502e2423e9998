package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"
)

// certificateWarningPeriod is how long before the expiry of its certificate a node warns.
const certificateWarningPeriod = 30 * 24 * time.Hour

// findEarliestExpiry includes the intermediate certificates, because clients refuse a chain once one of them has expired.
func findEarliestExpiry(chain tls.Certificate) (expiry time.Time, _ error) {
	for _, encoded := range chain.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return time.Time{}, err
		}
		if expiry.IsZero() || certificate.NotAfter.Before(expiry) {
			expiry = certificate.NotAfter
		}
	}
	return expiry, nil
}

// getCertificateWarning returns "" for a zero expiry, which a node without TLS has.
func getCertificateWarning(expiry, now time.Time) string {
	verb := "expires"
	if expiry.IsZero() || expiry.Sub(now) > certificateWarningPeriod {
		return ""
	} else if now.After(expiry) {
		verb = "expired"
	}
	return fmt.Sprintf("tls.certificate_file %s at %s; renew it with `vinterdb key certify`, and restart the node", verb, expiry.UTC().Format(time.RFC3339))
}
