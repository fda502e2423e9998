package proof

import "slices"

// SignatureCheck is one signature to verify, and the verdict.
type SignatureCheck struct {
	Key       PublicKey
	Message   []byte
	Signature Signature
	IsValid   bool
}

// GroupVerifier is a SignatureVerifier that is faster for several signatures at once.
type GroupVerifier interface {
	// VerifySignatures sets each IsValid to what VerifySignature returns for that check alone.
	VerifySignatures(checks []SignatureCheck)
}

// VerifySubmissions returns a check for each submission, whose IsValid says whether Submission.Verify accepts it.
// It reuses the memory of buffer.
func VerifySubmissions(buffer []SignatureCheck, membership *Membership, submissions []Submission) []SignatureCheck {
	checks := slices.Grow(buffer[:0], len(submissions))[:len(submissions)]
	for index := range submissions {
		summary := submissions[index].Summarize()
		node, _ := membership.findSubmitter(summary.Node)
		checks[index] = SignatureCheck{Key: node.PublicKey, Message: summary.appendMessage(checks[index].Message[:0], membership), Signature: summary.Signature}
	}
	membership.verifyChecks(checks)
	for index := range checks {
		if _, isFound := membership.findSubmitter(submissions[index].Node); !isFound {
			checks[index].IsValid = false
		}
	}
	return checks
}

// verifyChecks sets the IsValid of each check.
func (membership *Membership) verifyChecks(checks []SignatureCheck) {
	if groupVerifier, hasGroups := membership.signatureVerifier.(GroupVerifier); hasGroups {
		groupVerifier.VerifySignatures(checks)
		return
	}
	for index := range checks {
		check := &checks[index]
		check.IsValid = membership.signatureVerifier.VerifySignature(check.Key, check.Message, check.Signature)
	}
}

func (membership *Membership) findSubmitter(id NodeID) (node Node, isFound bool) {
	node, isFound = membership.FindNode(id)
	return node, isFound && node.Role != RoleLog
}
