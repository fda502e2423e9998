package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
)

// Details of outcomes that concern the readers of confidential columns.
const (
	// DetailReaderKey belongs to an OutcomeConflict: a party has published another key. A retry uses a new set.
	DetailReaderKey = "reader key"
	// DetailNotReader belongs to an OutcomePermissionDenied: the writer cannot read the value that it would replace.
	DetailNotReader = "reader"
	// DetailReaders belongs to an OutcomePermissionDenied: the cell's set differs from the row's readers.
	DetailReaders = "readers"
	// DetailReaderSet belongs to an OutcomePermissionDenied: the writer did not create the cell's set.
	DetailReaderSet = "reader set"
)

func (run *commandRun) publishReaderKey(command txbody.PublishReaderKey) error {
	if len(run.commands) > 1 {
		return newAbort(proof.OutcomeMalformed, "reader key together with other commands")
	}
	switch newest, err := catalog.ReadNewestReaderKey(run.getData, run.party.ID); {
	case err != nil:
		return err
	case command.KeyNumber != newest.Number+1 || !newest.AllowsSuccessor(run.header.Timestamp):
		return newAbort(proof.OutcomeInvalidValue, DetailReaderKey)
	}
	delete(run.cells.cache.newestKeys, run.party.ID)
	return run.stageSystemRows(
		catalog.ReaderKey{PublicKey: command.PublicKey, EncryptedPrivateKey: command.EncryptedPrivateKey}.EncodeRow(run.party.ID, command.KeyNumber),
		catalog.NewestReaderKey{Number: command.KeyNumber, Time: run.header.Timestamp}.EncodeRow(run.party.ID))
}

func (run *commandRun) createReaderSet(command txbody.CreateReaderSet) error {
	set := catalog.ReaderSet{ID: run.position, Creator: run.party.ID, Members: command.Members}
	if len(run.commands) > 1 {
		return newAbort(proof.OutcomeMalformed, "reader set together with other commands")
	} else if set.FindMember(set.Creator) == nil {
		return newAbort(proof.OutcomeInvalidValue, DetailReaderSet)
	}
	for _, member := range set.Members {
		if _, isCurrent := run.membership.FindParty(member.Party); !isCurrent {
			return newAbort(proof.OutcomeInvalidValue, DetailReaderSet)
		}
		if newest, err := catalog.ReadNewestReaderKey(run.getData, member.Party); err != nil {
			return err
		} else if !newest.IsCurrent(member.KeyNumber, run.header.Timestamp) {
			return newAbort(proof.OutcomeInvalidValue, DetailReaderKey)
		}
	}
	run.affectedRows = uint64(set.ID)
	return run.stageSystemRows(set.EncodeRows()...)
}
