-- count_status
SELECT COUNT(*) FROM invoices WHERE status = 'open';
-- group_indexed
SELECT buyer_id, COUNT(*) FROM invoices GROUP BY buyer_id ORDER BY 1;
-- sum_status
SELECT SUM(amount) FROM invoices WHERE status = 'open';
-- year_range
SELECT MONTH(due_on), SUM(amount) FROM invoices WHERE due_on BETWEEN '1995-01-01' AND '1995-12-31' GROUP BY 1 ORDER BY 1;
-- count_distinct
SELECT COUNT(DISTINCT l_partkey) FROM lineitem WHERE l_returnflag = 'R';
-- distinct
SELECT DISTINCT seller_id FROM invoices ORDER BY 1;
-- top
SELECT id, amount FROM invoices ORDER BY amount DESC, id LIMIT 50;
-- sorted_offset
SELECT id, amount FROM invoices ORDER BY amount, id LIMIT 500000, 10;
-- key_offset
SELECT id, amount FROM invoices ORDER BY id LIMIT 800000, 10;
-- like
SELECT COUNT(*) FROM orders WHERE o_comment LIKE '%complaints%';
-- pairs
SELECT buyer_id, seller_id, SUM(amount) s FROM invoices GROUP BY 1, 2 ORDER BY s DESC, 1, 2 LIMIT 10;
-- join_all
SELECT i.status, SUM(y.amount) FROM payments y JOIN invoices i ON i.id = y.invoice_id GROUP BY 1 ORDER BY 1;
-- stddev
SELECT ROUND(STDDEV(amount), 2) FROM invoices;
-- running_sum
SELECT MAX(t) FROM (SELECT SUM(o_totalprice) OVER (PARTITION BY o_custkey ORDER BY o_orderdate, o_orderkey) t FROM orders) d;
-- reverse_scan
SELECT id FROM invoices WHERE amount < 0.10 ORDER BY id DESC LIMIT 20;
