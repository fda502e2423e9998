package httpapi

// AccountCopyPath is the HTTP path at which a replica node takes an AccountCopyRequest.
const AccountCopyPath = "/v1/accounts/copy"

// AccountCopyRequest asks for a copy of the party's SQL accounts under another party secret.
type AccountCopyRequest struct {
	// PartySecret is a result of nodeconfig.DerivePartySecret.
	PartySecret []byte `json:"party_secret"`
}
