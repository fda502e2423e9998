package demo

import (
	"cmp"
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
)

const (
	priceFileName        = "price.json"
	priceChangesFileName = "price-changes.json"
	offersFileName       = "offers.json"
	offerChangesFileName = "offer-changes.json"
)

func (scenario *scenario) requestProofs(ctx context.Context) error {
	scenario.printHeading("3. A dispute")
	scenario.printText("%s invoices 48.00 and says that this was its list price. The current row supports that. "+
		"%s says that its offer was the cheapest, and was changed or hidden.", supplier, competitor)
	verifier, nodeErr := scenario.network.FindNode(buyer + "-verifier")
	trust, trustErr := scenario.network.LoadTrust()
	if err := cmp.Or(nodeErr, trustErr); err != nil {
		return err
	}
	client, err := auditor.NewClient(trust, apiclient.Options{URL: verifier.HTTPURL, Token: verifier.Token})
	if err != nil {
		return err
	}
	scenario.printParagraph("An auditor requests proofs from %s. No party can forge one, and this one can disclose the confidential offers that it received.", buyer)
	contractTime, nextHeight := &scenario.contractReceipt.Header.Timestamp, scenario.contractReceipt.Height+1
	for _, request := range []struct {
		fileName string
		fetch    func(context.Context, audit.Query) (*auditor.Answer, error)
		query    audit.Query
	}{
		{priceFileName, client.FetchRows, audit.Query{Table: "trade.prices", Key: []string{"7"}, Time: contractTime}},
		{priceChangesFileName, client.FetchChanges, audit.Query{Table: "trade.prices", Key: []string{"7"}, FromHeight: nextHeight}},
		{offersFileName, client.FetchRows, audit.Query{Table: "trade.offers", Index: "by_ask", Key: []string{"4711"}, Time: contractTime, Disclose: true}},
		{offerChangesFileName, client.FetchChanges, audit.Query{Table: "trade.offers", FromHeight: nextHeight}},
		{deliveryFileName, client.FetchChanges, audit.Query{Table: "trade.deliveries", Key: []string{"1"}, FromHeight: nextHeight}},
	} {
		answer, err := request.fetch(ctx, request.query)
		if err == nil {
			err = scenario.saveFile(request.fileName, answer.Document)
		}
		if err != nil {
			return err
		}
		scenario.printText("  %s (%.1f kB)", request.fileName, float64(len(answer.Document))/1000)
	}
	return nil
}

func (scenario *scenario) verifyProofsOffline(ctx context.Context) error {
	scenario.printHeading("4. An arbitrator checks the proofs offline")
	if err := scenario.killNodes(); err != nil {
		return err
	}
	scenario.printText("Every node is now stopped. The arbitrator has only the proofs and the genesis file, which lists the members' public keys.")
	reports := map[string]*offline.Report{}
	for _, fileName := range []string{priceFileName, priceChangesFileName, offersFileName, offerChangesFileName, deliveryFileName} {
		report, err := scenario.verifyFile(ctx, fileName)
		if err != nil {
			return err
		}
		reports[fileName] = report
	}
	scenario.printParagraph("What price was in force when the contract was signed?")
	for _, row := range reports[priceFileName].Rows {
		scenario.printText("  Proven: %s cost %s.", *row["product"], *row["unit_price"])
	}
	scenario.printParagraph("Who changed it afterwards?")
	for _, change := range reports[priceChangesFileName].Changes {
		scenario.printText("  Proven: %s set it to %s at %s.", change.Party, *change.Values["unit_price"], change.Time)
	}
	scenario.printParagraph("Was there really no cheaper offer for ask 4711?")
	scenario.printText("  Proven: there were exactly %d offers at that time.", len(reports[offersFileName].Rows))
	for _, row := range reports[offersFileName].Rows {
		scenario.printText("    %s from %s", *row["unit_price"], *row["party"])
	}
	scenario.printText("  Proven: the offers have had %d changes since.", len(reports[offerChangesFileName].Changes))
	scenario.printErasures(reports[deliveryFileName])
	return scenario.verifyEditedProof()
}

// verifyEditedProof returns an error unless verification rejects a range proof that lacks a row.
func (scenario *scenario) verifyEditedProof() error {
	_, trust, trustErr := offline.LoadTrust(scenario.getPath(genesisFileName), "")
	content, readErr := offline.ReadDocumentFile(scenario.getPath(offersFileName))
	document, parseErr := proof.ParseDocument[claim.RowsDocument](content)
	if err := cmp.Or(trustErr, readErr, parseErr); err != nil {
		return err
	}
	document.Rows, document.Disclosures = document.Rows[1:], document.Disclosures[1:]
	_, err := document.Verify(trust)
	if !auditor.IsVerificationFailure(err) {
		return errors.Join(errors.New("expected a verification failure for a proof with an omitted row"), err)
	}
	scenario.printParagraph("What if %s removes the winning offer from the proof file?", competitor)
	scenario.printText("  Rejected: %v.", err)
	return nil
}
