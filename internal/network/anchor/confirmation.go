package anchor

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// answer is a verifier's newest checkpoint, received at receivedAt. Its height is 0 if the verifier has none.
type answer struct {
	Position
	receivedAt proof.Timestamp
}

type partyAnswers struct {
	// pending holds the oldest and the newest answer above the ledger. Under load, the newest may always be above it.
	pending []answer
	// includedAt is the time of the newest answer that the ledger includes, or 0.
	includedAt proof.Timestamp
}

// needsConfirmation holds from the middle of the period on, so that an idle node is confirmed before it would stop.
func (machine *Machine) needsConfirmation(now proof.Timestamp) bool {
	return now.Add(machine.getPeriod()/2) >= machine.record.TrustedUntil
}

// hasRecentAnswer requires an answer that would end needsConfirmation.
func (machine *Machine) hasRecentAnswer(party proof.PartyID, now proof.Timestamp) bool {
	answers := machine.answers[party]
	return answers != nil && answers.includedAt > now.Add(-machine.getPeriod()/2)
}

// ListAwaitedVerifiers returns the verifiers to ask for their checkpoints.
func (machine *Machine) ListAwaitedVerifiers(now proof.Timestamp) []proof.Node {
	if _, isMember := machine.chain.Membership.FindParty(machine.self.Party); !isMember || !machine.needsConfirmation(now) {
		return nil
	}
	return slices.DeleteFunc(machine.chain.Membership.ListNodes(proof.RoleVerifier), func(verifier proof.Node) bool {
		return verifier.ID == machine.self.ID || machine.hasRecentAnswer(verifier.Party, now)
	})
}

// AcceptAnswer takes the newest checkpoint of an authenticated verifier of party, and reports whether the node needs
// it. The next call of ObserveLedger counts it.
func (machine *Machine) AcceptAnswer(party proof.PartyID, checkpoint Position, now proof.Timestamp) bool {
	if !machine.needsConfirmation(now) {
		return false
	}
	answers := machine.answers[party]
	if answers == nil {
		answers = new(partyAnswers)
		machine.answers[party] = answers
	}
	answers.pending = append(answers.pending[:min(len(answers.pending), 1)], answer{checkpoint, now})
	return true
}

// countAnswers starts a trust period if the ledger includes the checkpoints of a quorum's verifiers. A quorum approved each
// replacement of a log node, so some verifier in it has a checkpoint that a branch of retired keys lacks.
func (machine *Machine) countAnswers(now proof.Timestamp) {
	if machine.self.Role == proof.RoleVerifier {
		machine.AcceptAnswer(machine.self.Party, Position{}, now)
	}
	membership, partyCount, oldest := machine.chain.Membership, 0, now
	for party, answers := range machine.answers {
		answers.pending = slices.DeleteFunc(answers.pending, func(received answer) bool {
			if received.Height > machine.ledger.Height() {
				return false
			}
			if machine.isIncluded(received.Position) {
				answers.includedAt = max(answers.includedAt, received.receivedAt)
			}
			return true
		})
		if _, isMember := membership.FindParty(party); isMember && machine.hasRecentAnswer(party, now) {
			partyCount, oldest = partyCount+1, min(oldest, answers.includedAt)
		}
	}
	if partyCount >= membership.Quorum() {
		machine.startPeriod(oldest, now)
		clear(machine.answers)
	}
}

func (machine *Machine) isIncluded(position Position) bool {
	if position.Height == 0 {
		return true
	}
	root, err := machine.ledger.RootAt(position.Height)
	return err == nil && root == position.LogRoot
}
