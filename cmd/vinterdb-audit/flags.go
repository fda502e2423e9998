package main

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
)

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.Flag(name).Usage += " (required)"
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func addTableFlag(command *cobra.Command, query *audit.Query) {
	command.Flags().StringVar(&query.Table, "table", "", "`DATABASE.TABLE`, as named at the selected heights")
	requireFlags(command, "table")
}

func addDiscloseFlag(command *cobra.Command, query *audit.Query) {
	command.Flags().BoolVar(&query.Disclose, "disclose", false,
		"also open the confidential values that the verifier's party can read, to anyone who gets the output (needs the token scope disclose)")
}

func addHeightFlag(command *cobra.Command, height *proof.Height, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		value, err := strconv.ParseUint(text, 10, 64)
		if err != nil || value == 0 {
			return errors.New("expected a height, which is an integer from 1")
		}
		*height = proof.Height(value)
		return nil
	})
}

func addTimeFlag(command *cobra.Command, timestamp **proof.Timestamp, name, usage string) {
	command.Flags().Func(name, usage+" in RFC 3339, with its offset", func(text string) error {
		instant, err := time.Parse(time.RFC3339Nano, text)
		if err != nil {
			return errors.New("expected RFC 3339 with an offset, such as 2027-03-03T14:05:00+01:00")
		}
		*timestamp = new(proof.NewTimestamp(instant))
		return nil
	})
}

// addStateFlags adds the flags that select one height.
func addStateFlags(command *cobra.Command, query *audit.Query) {
	addHeightFlag(command, &query.Height, "height", "ledger `height` (default the newest)")
	addTimeFlag(command, &query.Time, "time", "ledger `time`")
	command.MarkFlagsMutuallyExclusive("height", "time")
}

// addHeightRangeFlags adds the flags that select an inclusive range of heights.
func addHeightRangeFlags(command *cobra.Command, query *audit.Query) {
	addHeightFlag(command, &query.FromHeight, "from-height", "first `height`")
	addHeightFlag(command, &query.Height, "to-height", "last `height` (default the newest)")
}

// addRangeFlags is addHeightRangeFlags with a time as the alternative to either height.
func addRangeFlags(command *cobra.Command, query *audit.Query) {
	addHeightRangeFlags(command, query)
	addTimeFlag(command, &query.FromTime, "from-time", "first ledger `time`")
	addTimeFlag(command, &query.Time, "to-time", "last ledger `time`")
	command.MarkFlagsOneRequired("from-height", "from-time")
	command.MarkFlagsMutuallyExclusive("from-height", "from-time")
	command.MarkFlagsMutuallyExclusive("to-height", "to-time")
}
