package txbody

import "github.com/vinterhall/vinterdb/proof/keyrun"

const tagReportRun = 35

// ReportRun says that the transaction's party has built and stored a base run. The run takes effect once a quorum has
// reported it. The affected-row count is the number of reports still missing. It needs format version 4.
type ReportRun struct{ Run keyrun.BaseRun }

func (command ReportRun) appendEncoding(buffer []byte) []byte {
	return command.Run.Append(append(buffer, tagReportRun))
}
