CREATE TABLE operands (
  name VARCHAR(20) PRIMARY KEY, amount DECIMAL(12,2), count INT, ratio FLOAT, grade ENUM('a', 'b'), note TEXT,
  CHECK (amount / 4 > 0 AND count DIV 2 >= 0 AND count % 7 <> 6 AND -count < 1 AND ABS(amount) <= 100 OR NOT count <=> 3),
  CHECK (ROUND(amount, 1) = CAST(amount AS DECIMAL(12,1)) AND GREATEST(count, 1) IN (count, 1) AND LEAST(count, 9) < 10),
  CHECK (name LIKE '_%' AND LENGTH(CONCAT(name, grade)) > CHAR_LENGTH(TRIM(name))),
  CHECK (CASE WHEN note IS NULL THEN COALESCE(count, 1) ELSE JSON_VALID(note) END)
);
INSERT INTO operands VALUES ('Großhandel', 18.50, 3, 0.000244140625, 'a', '{}'), ('Einzelhandel', 1, 1, 0.1, 'b', NULL);
UPDATE operands SET amount = amount * 2 - 1 WHERE name = 'Großhandel';
INSERT INTO operands (name, amount, count) VALUES ('Einzelhandel', 1, 2) ON DUPLICATE KEY UPDATE count = count + VALUES(count);
