-- unsettled_invoices
SELECT COUNT(*), SUM(id) FROM invoices i WHERE NOT EXISTS (SELECT 1 FROM payments y WHERE y.invoice_id = i.id AND y.amount >= i.amount);
-- invoice_number_gaps
SELECT id + 1 FROM invoices i WHERE NOT EXISTS (SELECT 1 FROM invoices j WHERE j.id = i.id + 1) ORDER BY id;
-- buyers_from_a_whole_region
SELECT b.id FROM parties b WHERE NOT EXISTS (SELECT 1 FROM parties s WHERE s.region = 'region 7'
  AND NOT EXISTS (SELECT 1 FROM invoices i WHERE i.buyer_id = b.id AND i.seller_id = s.id)) ORDER BY 1;
-- newest_invoices
SELECT i.id, b.name, s.name FROM invoices i JOIN parties b ON b.id = i.buyer_id JOIN parties s ON s.id = i.seller_id ORDER BY i.id DESC LIMIT 20;
-- payment_with_view
SELECT y.id, v.name, v.amount FROM payments y JOIN invoice_names v ON v.id = y.invoice_id WHERE y.id = 77;
-- payment_with_grouped_view
SELECT y.id, v.paid FROM payments y JOIN paid_totals v ON v.invoice_id = y.invoice_id WHERE y.id = 77;
-- buyer_or_seller
SELECT COUNT(*), SUM(amount) FROM invoices WHERE buyer_id = 7 OR seller_id = 7;
-- calendar
WITH RECURSIVE calendar (due_on) AS (SELECT DATE '1995-01-01' UNION ALL SELECT due_on + INTERVAL 1 DAY FROM calendar WHERE due_on < '1995-03-31')
SELECT c.due_on, COUNT(i.id), SUM(i.amount) FROM calendar c LEFT JOIN invoices i ON i.due_on = c.due_on GROUP BY 1 ORDER BY 1;
-- next_page
SELECT id, due_on, amount FROM invoices WHERE (due_on, id) > ('1996-06-01', 5000) ORDER BY due_on, id LIMIT 20;
-- largest_invoice_per_buyer
SELECT buyer_id, id FROM (SELECT buyer_id, id, ROW_NUMBER() OVER (PARTITION BY buyer_id ORDER BY amount DESC, id) AS amount_rank FROM invoices) ranked
WHERE amount_rank = 1 ORDER BY 1;
-- invoice_count
SELECT COUNT(*) FROM invoices;
