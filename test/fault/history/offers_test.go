package history

import (
	"testing"
	"time"
)

// buildOfferHistory has the seller "a" write an offer twice, share it with "b" and erase its first terms. Then both parties read it.
func buildOfferHistory() *History {
	history := buildHistory(nil, nil, nil, nil, nil, nil)
	for index, statement := range []OfferStatement{
		{Action: WriteOffer}, {Action: WriteOffer}, {Action: ShareOffer, Buyer: "b"}, {Action: EraseOffer},
		{Action: ReadOffer, Versions: []OfferVersion{{1, 1, "", false}, {2, 2, "", true}, {3, 2, "b", true}}, Label: Label{Height: 5}},
		{Action: ReadOffer, Versions: []OfferVersion{{1, 1, "", false}, {2, 2, "", false}, {3, 2, "b", true}}, Label: Label{Height: 6}},
	} {
		statement.Seller, history.Transactions[index].OfferStatement = "a", &statement
	}
	history.Transactions[5].Party = "b"
	return history
}

func TestInjectedOfferViolationsAreFound(t *testing.T) {
	requireInjectedViolations(t, buildOfferHistory, map[string]injectedViolation{
		"erased value is read":            {Erased, "T5(", func(all []*Transaction) { all[4].OfferStatement.Versions[0].IsReadable = true }},
		"new reader reads a past version": {Confidential, "does not name b", func(all []*Transaction) { all[5].OfferStatement.Versions[1].IsReadable = true }},
		"current value is erased":         {Saved, "nobody had erased", func(all []*Transaction) { all[5].OfferStatement.Versions[2].IsReadable = false }},
		"past version of a current value": {Saved, "nobody had erased", func(all []*Transaction) { all[4].OfferStatement.Versions[1].IsReadable = false }},
		"the buyer's erasure has effect":  {Saved, "nobody had erased", func(all []*Transaction) { all[3].Party = "b" }},
		"erased before the request": {Saved, "nobody had erased", func(all []*Transaction) {
			all[4].Start, all[4].End, all[4].OfferStatement.Height = 25*time.Second, 26*time.Second, 4
		}},
		"the buyer writes": {Authorized, "T3(", func(all []*Transaction) { all[2].Party = "b" }},
		"missing version":  {ExactHeight, "offer=0", func(all []*Transaction) { all[4].OfferStatement.Versions = all[4].OfferStatement.Versions[1:] }},
		"old read":         {ReadYourWrites, "T5(", func(all []*Transaction) { all[4].OfferStatement.Height = 4 }},
	})
}
