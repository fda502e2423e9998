package wire

import (
	"crypto/sha1"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
)

const (
	nativePasswordPlugin = "mysql_native_password"
	cachingSHA2Plugin    = "caching_sha2_password"
)

// PasswordVerifier holds what the server needs to check a password with either
// challenge-response plugin. The protocol fixes both hashes and leaves them
// unsalted, so a verifier must be kept secret.
type PasswordVerifier struct {
	DoubleSHA1   [sha1.Size]byte
	DoubleSHA256 [sha256.Size]byte
}

// NewPasswordVerifier derives the verifier of a password.
func NewPasswordVerifier(password string) PasswordVerifier {
	singleSHA1, singleSHA256 := sha1.Sum([]byte(password)), sha256.Sum256([]byte(password))
	return PasswordVerifier{DoubleSHA1: sha1.Sum(singleSHA1[:]), DoubleSHA256: sha256.Sum256(singleSHA256[:])}
}

// MatchesPassword reports whether the client proved that it knows the password
// of verifier. The response is the password's hash, masked with a hash of the
// challenge and the verifier.
func (login *Login) MatchesPassword(verifier PasswordVerifier) bool {
	switch {
	case login.plugin == nativePasswordPlugin && len(login.response) == sha1.Size:
		single := sha1.Sum(slices.Concat(login.challenge, verifier.DoubleSHA1[:]))
		subtle.XORBytes(single[:], single[:], login.response)
		double := sha1.Sum(single[:])
		return subtle.ConstantTimeCompare(double[:], verifier.DoubleSHA1[:]) == 1
	case login.plugin == cachingSHA2Plugin && len(login.response) == sha256.Size:
		single := sha256.Sum256(slices.Concat(verifier.DoubleSHA256[:], login.challenge))
		subtle.XORBytes(single[:], single[:], login.response)
		double := sha256.Sum256(single[:])
		return subtle.ConstantTimeCompare(double[:], verifier.DoubleSHA256[:]) == 1
	}
	return false
}
