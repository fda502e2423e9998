package fault

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

const (
	offerTableDefinition = "CREATE TABLE offers (id BIGINT PRIMARY KEY, terms_id BIGINT NOT NULL, revision BIGINT NOT NULL, seller VARCHAR(64) NOT NULL, buyer VARCHAR(64), " +
		"note VARCHAR(64), terms VARCHAR(4000)) POLICY (SELECT (terms) BY (seller, buyer) ERASE BY (seller), OWNER COLUMN seller)"
	// Each write has both markers, so a search that finds the public one would have found the secret one.
	secretMarker, publicMarker = "Zq7secretW9x-Lm3", "Jk4publicV2y-Tr8"
	// A seller's offers have the IDs from its number times offersPerSeller. Writers move on, so that the histories stay short.
	offersPerSeller, offerPeriod = 10_000, 2 * time.Second
	activeOfferCount             = 3
)

func formatTerms(termsID int64) string { return secretMarker + formatSealedNote(termsID) }

func getSeller(offerID int64) string { return fmt.Sprint("party", offerID/offersPerSeller) }

// drawOffer returns an offer of seller that is being written, or with isAnyAge one of any time.
func (a *attempt) drawOffer(seller string, isAnyAge bool) *history.OfferStatement {
	index := int64(a.GetElapsed()/offerPeriod) + a.random.Int64N(activeOfferCount)
	if isAnyAge {
		index = a.random.Int64N(index + 1)
	}
	return &history.OfferStatement{ID: int64(seller[len(seller)-1]-'0')*offersPerSeller + index, Seller: seller}
}

func (a *attempt) changeOffer() error {
	parties, seller := a.Network.ListParties(), a.record.Party
	if a.random.IntN(10) == 0 {
		seller = DrawElement(a.random, parties)
	}
	action := DrawElement(a.random, []history.OfferAction{
		history.WriteOffer, history.WriteOffer, history.WriteOffer, history.WriteOffer, history.ShareOffer, history.ShareOffer, history.DeleteOffer, history.EraseOffer,
	})
	// Most erasures reach old payloads, which are in the backup and the archive.
	statement := a.drawOffer(seller, action == history.EraseOffer && a.random.IntN(8) != 0)
	statement.Action, statement.Buyer = action, DrawElement(a.random, append(parties, ""))
	err := a.commitOfferStatement(statement)
	if sqlclient.GetErrorNumber(err) == deniedNumber && seller != a.record.Party {
		a.Statistics.AddCount("statements denied on another party's offer", 1)
		return errRolledBack
	}
	return err
}

func (a *attempt) commitOfferStatement(statement *history.OfferStatement) error {
	if err := a.useIdempotencyKey(); err != nil {
		return err
	}
	query := fmt.Sprintf(map[history.OfferAction]string{
		history.WriteOffer:  "REPLACE INTO offers VALUES (%[1]d, %[2]d, %[2]d, '%[3]s', NULLIF('%[4]s', ''), '" + publicMarker + "', '%[5]s')",
		history.ShareOffer:  "UPDATE offers SET buyer = NULLIF('%[4]s', ''), revision = %[2]d WHERE id = %[1]d",
		history.DeleteOffer: "DELETE FROM offers WHERE id = %[1]d",
		history.EraseOffer:  "ERASE HISTORY (terms) FROM offers WHERE id = %[1]d",
	}[statement.Action], statement.ID, a.record.ID, statement.Seller, statement.Buyer, formatTerms(a.record.ID))
	a.record.OfferStatement = statement
	// The other actions write nothing if the row is absent, and then have no receipt.
	if (statement.Action == history.WriteOffer || statement.Action == history.EraseOffer) && statement.Seller == a.record.Party && a.random.IntN(2) == 0 {
		a.repeatableWrite = query
	}
	err := a.commit(query)
	if err == nil && statement.Action == history.EraseOffer {
		a.Statistics.AddCount("erasure requests for offers", 1)
	} else if err == nil && a.affectedRows == 0 && a.record.Receipt == nil {
		a.record.OfferStatement = nil
	}
	return err
}

// readRandomOffer repeats the read once if an erasure has taken effect between IS_READABLE and the decryption.
func (a *attempt) readRandomOffer() error {
	id := a.drawOffer(DrawElement(a.random, a.Network.ListParties()), a.random.IntN(2) == 0).ID
	err := a.readOffer(id)
	if sqlclient.GetErrorNumber(err) == unreadableNumber && strings.Contains(err.Error(), "it was erased") {
		a.Statistics.AddCount("reads that an erasure overtook", 1)
		return a.readOffer(id)
	}
	return err
}

func (a *attempt) readOffer(id int64) (err error) {
	statement := &history.OfferStatement{Action: history.ReadOffer, ID: id, Seller: getSeller(id)}
	var mismatch error
	statement.Label, err = a.queryWithLabel(fmt.Sprintf("SELECT ledger_position, terms_id, IFNULL(buyer, ''), IS_READABLE(terms), IF(IS_READABLE(terms), terms, '') "+
		"FROM LEDGER_HISTORY('offers', %d) WHERE ledger_operation <> 'delete' ORDER BY ledger_position", id), func(row *sqlclient.Row) {
		version := history.OfferVersion{Position: uint64(row.Int(0)), TermsID: row.Int(1), Buyer: row.Text(2), IsReadable: row.Int(3) == 1}
		if version.IsReadable && row.Text(4) != formatTerms(version.TermsID) {
			mismatch = fmt.Errorf("%w: %+v of offer=%d has terms=%.40q", sqlclient.ErrUnexpectedResult, version, id, row.Text(4))
		}
		statement.Versions = append(statement.Versions, version)
	})
	if err != nil {
		return err
	}
	a.record.OfferStatement = statement
	return mismatch
}

// needle is a marker, or one end of a ciphertext.
type needle [16]byte

// needleSet finds any of many needles in one pass.
type needleSet struct {
	names map[needle]string
	// isPrefix has the first three bytes of each needle.
	isPrefix [1 << 24]bool
}

func newNeedleSet(names map[needle]string) *needleSet {
	set := &needleSet{names: names}
	for candidate := range names {
		set.isPrefix[binary.BigEndian.Uint32(candidate[:])>>8] = true
	}
	return set
}

// searchContent stores location under the name of each needle that content has.
func (set *needleSet) searchContent(content []byte, location string, locations map[string]string) {
	for offset := 0; offset+len(needle{}) <= len(content); offset++ {
		if set.isPrefix[binary.BigEndian.Uint32(content[offset:])>>8] && set.names[needle(content[offset:])] != "" {
			locations[set.names[needle(content[offset:])]] = location
		}
	}
}

func (set *needleSet) searchFiles(root string, locations map[string]string) {
	_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // It fails for a directory, and for a file that has vanished.
		set.searchContent(content, path, locations)
		return nil
	})
}

func (run *combinedRun) listOfferIDs() []int64 {
	isWritten := map[int64]bool{}
	for _, transaction := range run.history.Transactions {
		if statement := transaction.OfferStatement; statement != nil && statement.Action == history.WriteOffer && transaction.Outcome == history.Committed {
			isWritten[statement.ID] = true
		}
	}
	return slices.Sorted(maps.Keys(isWritten))
}

// finishWrites erases the past terms of every offer, once the backup has their ciphertexts.
func (run *combinedRun) finishWrites() {
	run.backup.extendNow(completeNodeName)
	ids := run.listOfferIDs()
	run.runAtEachNode(func(replica cluster.Node) (bodies []func(*attempt) error) {
		for _, id := range ids {
			if replica.Name == getSeller(id)+"-replica1" {
				bodies = append(bodies, func(a *attempt) error {
					return a.commitOfferStatement(&history.OfferStatement{Action: history.EraseOffer, ID: id, Seller: getSeller(id)})
				})
			}
		}
		return bodies
	})
	run.LogEvent("erased the past terms of all offers")
}

// readAllOffers reads each offer's history at every node, and returns the sellers' results.
func (run *combinedRun) readAllOffers() (versions []history.OfferVersion) {
	ids, firstReadIndex := run.listOfferIDs(), len(run.history.Transactions)
	run.runAtEachNode(func(cluster.Node) (bodies []func(*attempt) error) {
		for _, id := range ids {
			bodies = append(bodies, func(a *attempt) error { return a.readOffer(id) })
		}
		return bodies
	})
	for _, reader := range run.history.Transactions[firstReadIndex:] {
		if read := reader.OfferStatement; read != nil && reader.Node == read.Seller+"-replica1" {
			versions = append(versions, read.Versions...)
		}
	}
	return versions
}

// checkOffersInFiles searches each party's disks and archive, the log's, and the backup. None may have a plaintext, and only the log an
// erased ciphertext. Each party and the backup must have every other ciphertext. All party nodes have completed the erasures.
func (run *combinedRun) checkOffersInFiles() {
	const secretName, publicName = "a plaintext", "the public marker"
	names := map[needle]string{needle([]byte(secretMarker)): secretName, needle([]byte(publicMarker)): publicName}
	isForbidden := map[string]bool{secretName: true, publicName: false}
	for _, version := range run.readAllOffers() {
		if ends, isKnown := run.backup.ciphertextEnds[version.Position]; isKnown {
			name := fmt.Sprintf("the ciphertext of %+v", version)
			names[ends[0]], names[ends[1]], isForbidden[name] = name, name, !version.IsReadable
			run.Statistics.AddCount(map[bool]string{false: "erased", true: "current"}[version.IsReadable]+" payloads searched for", 1)
		}
	}
	run.backup.extendNow(readOnlyNodeName)
	set := newNeedleSet(names)
	var searches sync.WaitGroup
	for _, owner := range append(run.Network.ListParties(), "log", "backup") {
		searches.Go(func() {
			locations := map[string]string{}
			run.searchOwner(set, owner, locations)
			var problems []string
			for name, isNameForbidden := range isForbidden {
				switch {
				case owner == "log" && name != secretName:
				case isNameForbidden && locations[name] != "":
					problems = append(problems, name+" is in "+locations[name])
				case !isNameForbidden && locations[name] == "":
					problems = append(problems, name+" is nowhere")
				}
			}
			slices.Sort(problems)
			assert.Empty(run.t, problems[:min(len(problems), maximumReportedErrors)], "%d problems in the files of %s", len(problems), owner)
		})
	}
	searches.Wait()
	run.LogEvent("searched all files and objects")
	run.requireUnreadableOffers()
}

// searchOwner lists the objects last, so that it also finds a file that moves there meanwhile.
func (run *combinedRun) searchOwner(set *needleSet, owner string, locations map[string]string) {
	if owner == "backup" {
		set.searchFiles(run.backup.path, locations)
	}
	for _, member := range run.Network.ListAllNodes() {
		if strings.HasPrefix(member.Name, owner) {
			set.searchFiles(member.DataDirectory, locations)
			set.searchFiles(member.LogFile, locations)
		}
	}
	for _, name := range run.archive.ListObjects(run.t, owner) {
		content, _ := run.archive.ReadObject(run.t, name) // A replaced base run or inventory may be gone.
		set.searchContent(content, "the object "+name, locations)
	}
}

// requireUnreadableOffers checks that a party which omits IS_READABLE gets an error, and no value.
func (run *combinedRun) requireUnreadableOffers() {
	for _, replica := range run.Network.listReadingNodes() {
		_, err := run.Network.Dial(replica.Name).QueryText("SELECT MAX(terms) FROM offers WHERE seller <> CURRENT_PARTY() AND NOT buyer <=> CURRENT_PARTY()")
		require.EqualValues(run.t, unreadableNumber, sqlclient.GetErrorNumber(err), "%s: %v", replica.Name, err)
	}
}
