// Package reports times reporting queries, and compares their results with those of another server. It has the 22 query
// forms of TPC-H, reports on invoices, single operators, and a holdout set for which nothing was tuned. Its data follows
// the distributions of TPC-H, but does not come from dbgen, so the times are not comparable with published results.
//
//	go test ./test/reports -v -rows 1000000 -reference 'root@tcp(127.0.0.1:3306)/reports'
package reports
