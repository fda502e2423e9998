package ordering

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/proof"
)

func (party *testParty) signAttachments(attachments ...proof.Attachment) proof.Submission {
	submission := proof.Submission{Node: party.Self.ID, Incarnation: 1, Sequence: party.sequence.Add(1), Transactions: []proof.Transaction{{Attachments: attachments}}}
	submission.Sign(party.InitialMembership, party.PrivateKey)
	return submission
}

func TestLogRequiresPayloadsAndForwardsWitnesses(t *testing.T) {
	t.Parallel()
	party := startNetwork(t, 3).connectParty("party1-replica1")
	height := party.commit()
	payload, witness := proof.NewAttachment(proof.AttachmentPayload, bytes.Repeat([]byte("payload"), 1000)), proof.NewAttachment(proof.AttachmentWitness, []byte("witness"))
	withContent := func(attachment proof.Attachment, content []byte) proof.Attachment {
		attachment.Content = content
		return attachment
	}
	for expected, submission := range map[string]proof.Submission{
		"lacks the content of a payload": party.signAttachments(withContent(payload, nil), witness),
		"expected hash":                  party.signAttachments(payload, withContent(witness, []byte("damaged"))),
	} {
		clustertest.WaitUntil(t, func() error {
			for len(party.rejections) > 0 {
				if event := <-party.rejections; event.ID == submission.Sequence && errors.Is(event.Err, logclient.ErrInvalid) {
					require.ErrorContains(t, event.Err, expected)
					return nil
				}
			}
			return errors.Join(errors.New("not refused"), party.client.Submit(submission.Sequence, submission.EncodeWithContents()))
		})
	}

	submission := party.signAttachments(payload, witness, withContent(witness, nil))
	clustertest.WaitUntil(t, func() error {
		for ; height < party.store.Height(); height++ {
			if batch := party.store.FindCachedBatch(height + 1); len(batch.Submissions) > 0 && batch.Submissions[0].Sequence == submission.Sequence {
				require.Equal(t, submission.Transactions[0].Attachments, batch.Submissions[0].Transactions[0].Attachments)
				return nil
			}
		}
		return errors.Join(errors.New("not ordered"), party.client.Submit(submission.Sequence, submission.EncodeWithContents()))
	})
}
