package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCertificateWarningBeginsThirtyDaysBeforeExpiry(t *testing.T) {
	expiry := time.Date(2030, time.March, 31, 0, 0, 0, 0, time.UTC)
	require.Empty(t, getCertificateWarning(time.Time{}, expiry))
	require.Empty(t, getCertificateWarning(expiry, expiry.AddDate(0, 0, -31)))
	require.Contains(t, getCertificateWarning(expiry, expiry.AddDate(0, 0, -30)), "expires at 2030-03-31T00:00:00Z")
	require.Contains(t, getCertificateWarning(expiry, expiry.Add(time.Second)), "expired at")
}
