// Package tpcc has the tables, initial rows, transactions and consistency conditions of the TPC-C specification.
// Its results are not TPC-C results: terminals have no think time, and Delivery is interactive.
package tpcc

import _ "embed"

// Schema holds the CREATE TABLE statements.
//
//go:embed schema.sql
var Schema string

const (
	districtsPerWarehouse = 10
	// initialPaymentCents is the one payment that each loaded customer has made.
	initialPaymentCents = 10_00
	// A stock quantity stays between minimumStock and minimumStock+restockQuantity-1.
	minimumStock    = 10
	restockQuantity = 91
)

// Scale holds the table sizes. All IDs start at 1.
type Scale struct{ WarehouseCount, ItemCount, CustomersPerDistrict int64 }

// NewScale returns the specification's sizes.
func NewScale(warehouseCount int64) Scale { return Scale{warehouseCount, 100_000, 3000} }

// countInitialDeliveries returns the number of a district's loaded orders that are delivered.
func (s Scale) countInitialDeliveries() int64 { return s.CustomersPerDistrict * 7 / 10 }

// Totals sums the changes that transactions have made to one warehouse since it was loaded.
type Totals struct{ OrderCount, OrderedCents, PaymentCents, DeliveryCount int64 }

// Add returns the sum of both.
func (t Totals) Add(other Totals) Totals {
	return Totals{t.OrderCount + other.OrderCount, t.OrderedCents + other.OrderedCents, t.PaymentCents + other.PaymentCents, t.DeliveryCount + other.DeliveryCount}
}

// Exceeds reports whether any field is above that of other.
func (t Totals) Exceeds(other Totals) bool {
	return t.OrderCount > other.OrderCount || t.OrderedCents > other.OrderedCents || t.PaymentCents > other.PaymentCents || t.DeliveryCount > other.DeliveryCount
}
