CREATE TABLE products (
  name VARCHAR(20) PRIMARY KEY, code BINARY(16) NOT NULL, price DECIMAL(12,2) NOT NULL CHECK (price > 0), weight DOUBLE,
  listed_on DATE, updated_at DATETIME(6), description TEXT, UNIQUE KEY by_code (code)
) POLICY (DELETE BY NONE);
CREATE TABLE offers (
  id BIGINT PRIMARY KEY AUTO_INCREMENT, product VARCHAR(20) NOT NULL, quantity INT NOT NULL,
  KEY by_product (product, quantity), FOREIGN KEY (product) REFERENCES products (name)
);
CREATE TABLE drafts (id INT PRIMARY KEY);
INSERT INTO products VALUES
  ('oats', UNHEX(MD5('oats')), 20.00, 0.5, '2026-03-01', '2026-03-01 12:00:00.000001', REPEAT('rolled ', 200)),
  ('råg', UNHEX(MD5('rye')), 31.25, NULL, NULL, NULL, NULL);
INSERT INTO drafts VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
INSERT INTO offers SELECT 10 * tens.id + ones.id + 1, IF(ones.id < 2, 'oats', 'råg'), tens.id * ones.id FROM drafts tens, drafts ones;
UPDATE products SET price = price + 4 WHERE name = 'oats';
DELETE FROM offers WHERE id BETWEEN 13 AND 19;
ALTER TABLE offers ADD COLUMN currency CHAR(3) NOT NULL DEFAULT 'EUR';
CREATE INDEX by_quantity ON offers (quantity);
DROP TABLE drafts;
INSERT INTO offers (product, quantity) VALUES ('oats', 500);
BEGIN;
UPDATE offers SET quantity = quantity + 100, currency = 'SEK' WHERE id = 7;
UPDATE products SET price = 19.99 WHERE name = 'oats';
COMMIT;
SELECT LAST_RECEIPT();
