-- late_by_mode
SELECT l_shipmode, AVG(DATEDIFF(l_receiptdate, l_commitdate)), COUNT(*) FROM lineitem WHERE l_receiptdate > l_commitdate GROUP BY 1 ORDER BY 1;
-- monthly_revenue
SELECT DATE_FORMAT(o_orderdate, '%Y-%m'), SUM(o_totalprice), COUNT(DISTINCT o_custkey) FROM orders GROUP BY 1 ORDER BY 1;
-- best_customers
SELECT c_name, SUM(o_totalprice) AS total FROM customer JOIN orders ON o_custkey = c_custkey WHERE c_mktsegment = 'MACHINERY' GROUP BY c_custkey ORDER BY total DESC LIMIT 25;
-- latest_order
SELECT COUNT(*), SUM(o_totalprice) FROM orders o WHERE o_custkey < 3000 AND o_orderdate = (SELECT MAX(o_orderdate) FROM orders n WHERE n.o_custkey = o.o_custkey);
-- stock_by_brand
SELECT p_brand, SUM(ps_availqty * ps_supplycost) FROM part JOIN partsupp ON ps_partkey = p_partkey GROUP BY 1 ORDER BY 1;
-- unreturned_parts
SELECT COUNT(*) FROM part LEFT JOIN lineitem ON l_partkey = p_partkey AND l_returnflag = 'R' WHERE l_orderkey IS NULL;
-- aging
SELECT p.region, SUM(IF(due_on < '1994-01-01', amount, 0)), SUM(IF(due_on >= '1994-01-01', amount, 0))
FROM invoices i JOIN parties p ON p.id = i.buyer_id WHERE status = 'disputed' GROUP BY 1 ORDER BY 1;
-- partial_payments
SELECT i.seller_id, SUM(i.amount - y.amount) FROM invoices i JOIN payments y ON y.invoice_id = i.id
WHERE i.due_on BETWEEN '1997-01-01' AND '1997-03-31' AND y.amount < i.amount GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- turnover
SELECT party_id, SUM(amount) FROM (SELECT buyer_id AS party_id, amount FROM invoices WHERE id < 200000
  UNION ALL SELECT seller_id, amount FROM invoices WHERE id < 200000) sides GROUP BY 1 ORDER BY 2 DESC LIMIT 10;
-- bought_together
SELECT b.l_partkey, COUNT(*) FROM lineitem a JOIN lineitem b ON b.l_orderkey = a.l_orderkey AND b.l_partkey <> a.l_partkey
WHERE a.l_partkey BETWEEN 100 AND 400 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
