package history

import "slices"

// OfferAction is the kind of an OfferStatement.
type OfferAction string

const (
	// WriteOffer inserts or replaces the row, with new confidential terms.
	WriteOffer OfferAction = "write"
	// ShareOffer changes the buyer, and keeps the terms and so their payload.
	ShareOffer  OfferAction = "share"
	DeleteOffer OfferAction = "delete"
	// EraseOffer erases the past terms if the seller requests it.
	EraseOffer OfferAction = "erase"
	// ReadOffer reads all versions of the row but its deletions.
	ReadOffer OfferAction = "read"
)

// OfferStatement is an autocommit statement on a row whose terms only its seller and buyer can read.
type OfferStatement struct {
	Action        OfferAction
	ID            int64
	Seller, Buyer string
	// Versions, oldest first, and Label are set for ReadOffer.
	Versions []OfferVersion `json:",omitempty"`
	Label
}

// OfferVersion is one version of a row, as a party sees it.
type OfferVersion struct {
	Position uint64
	// TermsID is the ID of the transaction that wrote the terms. The client has compared readable ones with it.
	TermsID    int64
	Buyer      string
	IsReadable bool
}

// offerModel is one row's history in a serial execution.
type offerModel struct {
	versions []OfferVersion
	exists   bool
}

// checkOffers requires that a party reads exactly the versions that name it and are not erased.
func (c *checker) checkOffers() {
	steps := c.listSerialSteps(func(transaction *Transaction) (read *Label, isIncluded bool) {
		statement := transaction.OfferStatement
		if statement != nil && statement.Action == ReadOffer {
			read = &statement.Label
		}
		return read, statement != nil
	})
	// A node can derive an erasure above a read's height, so the reads are checked once all erasures are known.
	models, erasers, readCounts := map[int64]offerModel{}, map[int64]*Transaction{}, map[*Transaction]int{}
	for _, step := range steps {
		transaction, statement := step.transaction, step.transaction.OfferStatement
		model := models[statement.ID]
		switch {
		case statement.Action == ReadOffer:
			readCounts[transaction] = len(model.versions)
		case statement.Action == EraseOffer:
			for _, version := range model.versions {
				isCurrent := model.exists && version.TermsID == model.versions[len(model.versions)-1].TermsID
				if transaction.Party == statement.Seller && !isCurrent && erasers[version.TermsID] == nil {
					erasers[version.TermsID] = transaction
				}
			}
		case statement.Action != WriteOffer && !model.exists:
		case transaction.Party != statement.Seller:
			c.reportViolation(Authorized, "%v changed an offer of %s", transaction, statement.Seller)
		case statement.Action == DeleteOffer:
			model.exists = false
		default:
			version := OfferVersion{Position: transaction.Receipt.Position, TermsID: transaction.ID, Buyer: statement.Buyer}
			if statement.Action == ShareOffer {
				version.TermsID = model.versions[len(model.versions)-1].TermsID
			}
			model = offerModel{append(model.versions, version), true}
		}
		models[statement.ID] = model
	}
	for reader, versionCount := range readCounts {
		c.checkOfferRead(reader, models[reader.OfferStatement.ID].versions[:versionCount], erasers)
	}
}

func (c *checker) checkOfferRead(reader *Transaction, expected []OfferVersion, erasers map[int64]*Transaction) {
	read := reader.OfferStatement
	if !slices.EqualFunc(expected, read.Versions, func(left, right OfferVersion) bool {
		right.IsReadable = false
		return left == right
	}) {
		c.reportViolation(ExactHeight, "%v read offer=%d at height=%d: expected %v, actual %v", reader, read.ID, read.Height, expected, read.Versions)
		return
	}
	for _, version := range read.Versions {
		isReader, eraser := reader.Party == read.Seller || reader.Party == version.Buyer, erasers[version.TermsID]
		switch {
		case version.IsReadable && !isReader:
			c.reportViolation(Confidential, "%v read %+v of offer=%d, which does not name %s", reader, version, read.ID, reader.Party)
		case version.IsReadable && eraser != nil && eraser.Receipt.Height <= read.Height:
			c.reportViolation(Erased, "%v read %+v of offer=%d at height=%d, after %v", reader, version, read.ID, read.Height, eraser)
		case !version.IsReadable && isReader && (eraser == nil || eraser.Start > reader.End):
			c.reportViolation(Saved, "%v could not read %+v of offer=%d, which nobody had erased", reader, version, read.ID)
		}
	}
}
