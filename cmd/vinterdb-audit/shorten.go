package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func (session *session) newShortenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shorten RECEIPT --trusted-statement FILE --output FILE",
		Short: "Copy a receipt without the key changes that the trusted statement has, offline",
		Args:  cobra.ExactArgs(1),
	}
	outputPath := command.Flags().String("output", "", "`file` for the copy, which verifies only with that statement or a later one")
	requireFlags(command, "output")
	session.setAction(command, func(arguments []string) (*offline.Report, error) {
		if session.trust.PinnedHeight() == 0 {
			return nil, errors.New("shorten requires --trusted-statement")
		}
		content, err := readDocument(arguments[0])
		if err != nil {
			return nil, err
		}
		if documentType, err := proof.ParseDocumentType(content); err == nil && documentType != proof.TypeReceipt {
			return nil, fmt.Errorf("%s has type=%q, expected a receipt; request a proof with --short instead", arguments[0], documentType)
		}
		receipt, err := proof.ParseDocument[proof.Receipt](content)
		if err == nil {
			err = receipt.OmitTrustedChanges(session.trust)
		}
		if err == nil {
			content, err = json.Marshal(receipt)
		}
		if err != nil {
			return nil, err
		}
		report, err := offline.VerifyDocument(session.trust, content)
		if err != nil {
			return nil, err
		}
		return report, saveDocument(*outputPath, content)
	})
	return command
}

func readDocument(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return offline.ReadDocument(file)
}
