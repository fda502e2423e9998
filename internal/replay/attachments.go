package replay

import "github.com/vinterhall/vinterdb/proof"

// hasValidKinds reports whether attachments are payloads and at most one witness.
func hasValidKinds(attachments []proof.Attachment) bool {
	hasWitness := false
	for i := range attachments {
		switch kind := attachments[i].Kind; {
		case kind == proof.AttachmentWitness && !hasWitness:
			hasWitness = true
		case kind != proof.AttachmentPayload:
			return false
		}
	}
	return true
}

// countPayloadBytes returns what the contents of attachments count toward the storage quota.
func countPayloadBytes(attachments []proof.Attachment) (byteCount int) {
	for i := range attachments {
		if attachments[i].Kind == proof.AttachmentPayload {
			byteCount += int(attachments[i].Length) + proof.AttachmentOverheadBytes
		}
	}
	return byteCount
}
