// Package verifycommand holds the flags and checks that vinterdb-verify and vinterdb-audit share. It uses
// only the standard library.
package verifycommand

import (
	"context"
	"errors"
	"flag"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/cli/output"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// Description is the help text of both commands.
const Description = "Check a receipt, proof, dispute bundle or evidence file, or an export directory, offline, and print what it proves.\n" +
	"Exit codes: 0 authentic, also for evidence of misbehavior; 1 a check failed; 2 usage or I/O error."

// Options select the trust anchors and the output format.
type Options struct {
	genesisPath, trustedStatementPath string
	isJSON                            bool
}

// AddFlags defines the flags that set options.
func (options *Options) AddFlags(flags *flag.FlagSet) {
	flags.StringVar(&options.genesisPath, "genesis", "", "genesis `file` of the network (required)")
	flags.Func("trusted-statement", "statement `file`; rejects signatures by keys that it shows as retired", NewPathSetter(&options.trustedStatementPath))
	flags.BoolVar(&options.isJSON, "json", false, "print the result as JSON")
}

// NewPathSetter returns a flag function that refuses an empty value, so that an unset shell variable cannot disable a check.
func NewPathSetter(path *string) func(string) error {
	return func(text string) error {
		if text == "" {
			return errors.New("expected the path of a file")
		}
		*path = text
		return nil
	}
}

// LoadTrust reads the trust anchors.
func (options *Options) LoadTrust() (*proof.Genesis, *proof.Trust, error) {
	if options.genesisPath == "" {
		return nil, nil, errors.New("flag --genesis is required")
	}
	return offline.LoadTrust(options.genesisPath, options.trustedStatementPath)
}

// WriteReport writes report in the selected format.
func (options *Options) WriteReport(writer io.Writer, report *offline.Report) error {
	if options.isJSON {
		return output.WriteJSON(writer, report)
	}
	return report.WriteText(writer)
}

// Requirements are conditions on a document in addition to its authenticity.
type Requirements struct {
	expectedOutcome                                  proof.Status
	requiresQuorum, requiresComplete, allowsAttested bool
	expectedPart                                     claim.Part
}

// AddFlags defines the flags that set requirements.
func (requirements *Requirements) AddFlags(flags *flag.FlagSet) {
	flags.Func("expect", "fail unless PATH is a countersigned receipt with this `outcome`: committed or aborted", func(text string) error {
		outcome := proof.Status(text)
		if outcome != proof.StatusCommitted && outcome != proof.StatusAborted {
			return errors.New("expected committed or aborted")
		}
		requirements.expectedOutcome = outcome
		return nil
	})
	flags.BoolVar(&requirements.requiresQuorum, "require-countersigned", false, "fail unless a quorum of parties countersigned the claim")
	flags.BoolVar(&requirements.allowsAttested, "allow-attested", false, "let --expect accept an outcome that only one replica node attests")
	requirements.AddCompletenessFlags(flags)
}

// AddCompletenessFlags defines the flags of AddFlags that apply to a requested change list.
func (requirements *Requirements) AddCompletenessFlags(flags *flag.FlagSet) {
	flags.BoolVar(&requirements.requiresComplete, "require-complete", true, "fail if the report is marked as incomplete")
	flags.Func("part", "`NUMBER/COUNT`: expect this one of COUNT equal shares of a change list that is too large for one file", func(text string) (err error) {
		requirements.expectedPart, err = parsePart(text)
		return err
	})
}

// GetPart returns the value of the flag --part.
func (requirements *Requirements) GetPart() claim.Part { return requirements.expectedPart }

func parsePart(text string) (claim.Part, error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.ParseUint(numberText, 10, 32)
	count, countErr := strconv.ParseUint(countText, 10, 32)
	part := claim.Part{Number: uint32(number), Count: uint32(count)}
	if numberErr != nil || countErr != nil || part.IsWhole() || part.Validate() != nil {
		return claim.Part{}, errors.New("expected NUMBER/COUNT, with a COUNT of at least 2 and a NUMBER from 1 to COUNT")
	}
	return part, nil
}

// VerifyPath is offline.VerifyPath, and also fails if the document does not meet requirements.
func (requirements *Requirements) VerifyPath(ctx context.Context, trust *proof.Trust, path string, progress offline.ProgressFunc) (*offline.Report, error) {
	report, err := offline.VerifyPath(ctx, trust, path, progress)
	if err != nil {
		return nil, err
	}
	return report, requirements.CheckReport(report)
}

// CheckReport returns a verification failure unless the report of an authentic document meets requirements.
func (requirements *Requirements) CheckReport(report *offline.Report) error {
	switch expected := requirements.expectedOutcome; {
	case expected != "" && report.Type != proof.TypeReceipt:
		return proof.NewInvalidError("expected a receipt, actual type=%q", report.Type)
	case expected != "" && report.Outcome != expected:
		return proof.NewInvalidError("the receipt is authentic, but expected outcome %s, actual %s", expected, report.Outcome)
	case requirements.requiresQuorum && report.CountersignedHeight == 0:
		return proof.NewInvalidError("the %s is authentic, but not countersigned", report.Type)
	case expected != "" && report.CountersignedHeight == 0 && !requirements.allowsAttested:
		return proof.NewInvalidError("only one replica node attests the outcome %s; get a countersigned receipt from LEDGER_RECEIPT(%d), or trust that node with --allow-attested",
			report.Outcome, report.Position)
	case !requirements.expectedPart.IsWhole() && report.Part != requirements.expectedPart:
		return proof.NewInvalidError("the %s document is authentic, but not part %s of a change list", report.Type, requirements.expectedPart)
	case report.IsCompletePart && report.Part == requirements.expectedPart:
		return nil
	case requirements.requiresComplete && report.IsCompletePart:
		return proof.NewInvalidError("the document is only one part of a change list, which --part %s accepts", report.Part)
	case requirements.requiresComplete && report.IsIncomplete:
		gaps := slices.DeleteFunc(slices.Clone(report.Summary), func(sentence string) bool { return !strings.HasPrefix(sentence, "INCOMPLETE") })
		return proof.NewInvalidError("the document is incomplete, which --require-complete=false accepts. %s", strings.Join(gaps, " "))
	}
	return nil
}
