package proof

import (
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// Between nodes, a submission or a batch is followed by the contents of its attachments: for each one in order, a bool that
// says whether the content is present, and then the content. If none is present, nothing follows. These bytes are never hashed or signed.

// AllAttachments yields the attachments of the submission in order.
func (submission *Submission) AllAttachments() iter.Seq[*Attachment] {
	return func(yield func(*Attachment) bool) {
		for index := 0; index < len(submission.Transactions) && submission.AttachedBytes > 0; index++ {
			attachments := submission.Transactions[index].Attachments
			for index := range attachments {
				if !yield(&attachments[index]) {
					return
				}
			}
		}
	}
}

// AttachmentID identifies an attachment within one branch of the ledger.
type AttachmentID struct {
	Position Position
	Index    uint32
}

// AllAttachments yields the attachments of the batch in order.
func (batch *Batch) AllAttachments() iter.Seq2[AttachmentID, *Attachment] {
	return func(yield func(AttachmentID, *Attachment) bool) {
		firstPosition := batch.Header.FirstPosition
		for index := 0; index < len(batch.Submissions) && batch.AttachedBytes > 0; index++ {
			submission := &batch.Submissions[index]
			for offset := 0; offset < len(submission.Transactions) && submission.AttachedBytes > 0; offset++ {
				attachments := submission.Transactions[offset].Attachments
				for index := range attachments {
					if !yield(AttachmentID{firstPosition + Position(offset), uint32(index)}, &attachments[index]) {
						return
					}
				}
			}
			firstPosition += Position(len(submission.Transactions))
		}
	}
}

// HasAllPayloads reports whether each payload that the submission declares has its Content.
func (submission *Submission) HasAllPayloads() bool {
	for attachment := range submission.AllAttachments() {
		if attachment.Kind == AttachmentPayload && attachment.Content == nil {
			return false
		}
	}
	return true
}

// HasAllPayloads reports whether each payload that the batch declares has its Content.
func (batch *Batch) HasAllPayloads() bool {
	for index := range batch.Submissions {
		if !batch.Submissions[index].HasAllPayloads() {
			return false
		}
	}
	return true
}

// EncodeWithContents returns Encoded followed by the contents of the attachments. Without any, the result is Encoded itself.
func (submission *Submission) EncodeWithContents() []byte {
	return joinContents(slices.Clip(submission.Encoded), []Submission{*submission})
}

// EncodeWithContents returns Encoded followed by the contents of the attachments. Without any, the result is Encoded itself.
func (batch *Batch) EncodeWithContents() []byte {
	if batch.encodedWithContents != nil {
		return batch.encodedWithContents
	}
	return batch.Encoded
}

// countContentBytes returns the size of the contents of submissions with their presence flags, or 0 if none is present.
func countContentBytes(submissions []Submission) int {
	attachmentCount, contentBytes := 0, 0
	for index := range submissions {
		for attachment := range submissions[index].AllAttachments() {
			attachmentCount, contentBytes = attachmentCount+1, contentBytes+len(attachment.Content)
		}
	}
	if contentBytes == 0 {
		return 0
	}
	return attachmentCount + contentBytes
}

// joinContents returns encoded followed by the contents. It copies encoded unless its capacity suffices.
func joinContents(encoded []byte, submissions []Submission) []byte {
	size := len(encoded) + countContentBytes(submissions)
	if size == len(encoded) {
		return encoded
	}
	if cap(encoded) < size {
		encoded = append(make([]byte, 0, size), encoded...)
	}
	for index := range submissions {
		for attachment := range submissions[index].AllAttachments() {
			encoded = append(canon.AppendBool(encoded, attachment.Content != nil), attachment.Content...)
		}
	}
	return encoded
}

// readContents reads the rest of reader's input into the attachments of submissions, and checks each hash.
func readContents(reader *canon.Reader, submissions []Submission) {
	if reader.Remaining() == 0 {
		return
	}
	hasContent := false
	for index := range submissions {
		for attachment := range submissions[index].AllAttachments() {
			if !reader.ReadBool() {
				continue
			}
			content := reader.ReadRaw(int(attachment.Length))
			if actual := Hash(sha256.Sum256(content)); actual != attachment.Hash {
				reader.Failf("content of an attachment of length=%d: expected hash %s, actual %s", attachment.Length, attachment.Hash, actual)
				return
			}
			attachment.Content, hasContent = content, true
		}
	}
	if !hasContent {
		reader.Failf("trailing bytes hold no content of an attachment")
	}
}

// DecodeSubmissionWithContents is DecodeSubmission for the result of Submission.EncodeWithContents. It checks each content's hash.
func DecodeSubmissionWithContents(encoded []byte) (Submission, error) {
	return decodeSubmission(encoded, true)
}

// DecodeBatchWithContents is DecodeBatch for the result of Batch.EncodeWithContents. It checks each content's hash.
func DecodeBatchWithContents(encoded []byte) (*Batch, error) { return decodeBatch(encoded, true) }
