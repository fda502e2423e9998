package parse

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// TLSLevel is what an account requires of a connection. The values are stored, and each includes the one before it.
type TLSLevel uint8

// The levels.
const (
	RequireNone TLSLevel = iota
	RequireSSL
	RequireX509
)

// TLSRequirement is a REQUIRE clause. Subject and Issuer, unless empty, imply RequireX509.
type TLSRequirement struct {
	Level           TLSLevel
	Subject, Issuer string
}

// String returns the clause.
func (requirement TLSRequirement) String() string {
	var options []string
	if requirement.Subject != "" {
		options = append(options, "SUBJECT "+QuoteString(requirement.Subject))
	}
	if requirement.Issuer != "" {
		options = append(options, "ISSUER "+QuoteString(requirement.Issuer))
	}
	if len(options) == 0 {
		options = append(options, []string{"NONE", "SSL", "X509"}[requirement.Level])
	}
	return "REQUIRE " + strings.Join(options, " AND ")
}

// parseTLSRequirement returns nil if no REQUIRE follows.
func parseTLSRequirement(cursor *cursor) *TLSRequirement {
	switch {
	case cursor.accept("REQUIRE NONE"):
		return &TLSRequirement{}
	case cursor.accept("REQUIRE SSL"):
		return &TLSRequirement{Level: RequireSSL}
	case cursor.accept("REQUIRE X509"):
		return &TLSRequirement{Level: RequireX509}
	case !cursor.accept("REQUIRE"):
		return nil
	}
	requirement := &TLSRequirement{Level: RequireX509}
	for needsOption := true; ; needsOption = cursor.accept("AND") {
		refusePhrases(cursor, "REQUIRE ", []string{"CIPHER"})
		switch {
		case requirement.Subject == "" && cursor.accept("SUBJECT"):
			requirement.Subject = cursor.readDistinguishedName()
		case requirement.Issuer == "" && cursor.accept("ISSUER"):
			requirement.Issuer = cursor.readDistinguishedName()
		case needsOption:
			cursor.failSyntax("NONE, SSL, X509, SUBJECT or ISSUER")
			return requirement
		default:
			return requirement
		}
	}
}

func (cursor *cursor) readDistinguishedName() string {
	const maxSize = 1024
	if cursor.current.kind != tokenString {
		cursor.failSyntax("a quoted name")
	}
	name := cursor.readName()
	if !strings.HasPrefix(name, "/") || !strings.Contains(name, "=") || len(name) > maxSize {
		cursor.fail(sqlerror.NewError(sqlerror.CodeWrongArguments,
			"SUBJECT and ISSUER take at most %d bytes in the form '/O=Farm/CN=erp', which `openssl x509 -noout -subject -issuer -nameopt compat` prints", maxSize))
	}
	return name
}
