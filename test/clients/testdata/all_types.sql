CREATE TABLE suppliers (
  id      BIGINT AUTO_INCREMENT PRIMARY KEY,
  name    VARCHAR(50) NOT NULL UNIQUE COMMENT 'the supplier''s name',
  code    CHAR(3) COLLATE utf8mb4_bin DEFAULT 'n/a',
  grade   ENUM('a', 'b', 'it''s') NOT NULL DEFAULT 'b',
  changed TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3)
) COMMENT 'parent table';

-- A dump lists tables by name, so this child comes before its parent.
CREATE TABLE deliveries (
  id          INT UNSIGNED PRIMARY KEY,
  supplier_id BIGINT NOT NULL,
  amount      DECIMAL(21,4),
  large       BIGINT UNSIGNED,
  ratio       DOUBLE,
  weight      FLOAT,
  is_paid     BOOLEAN,
  flags       BIT(10),
  tags        SET('x', 'y'),
  day         DATE,
  moment      DATETIME(6),
  duration    TIME,
  season      YEAR,
  note        TEXT,
  payload     BLOB,
  token       BINARY(4),
  document    JSON,
  KEY by_day (day, amount),
  CONSTRAINT positive_amount CHECK (amount > 0),
  CONSTRAINT of_supplier FOREIGN KEY (supplier_id) REFERENCES suppliers (id) ON DELETE CASCADE
);

CREATE TABLE without_key (line VARCHAR(20));

CREATE VIEW supplier_totals AS
  SELECT name, SUM(amount) AS total FROM suppliers JOIN deliveries ON supplier_id = suppliers.id GROUP BY name;

INSERT INTO suppliers (name, grade) VALUES ('Åkerö 🌳', 'a'), ('O''Neil \\ "sons"', 'it''s');
INSERT INTO deliveries VALUES (1, 1, 12345678901234567.0001, 18446744073709551615, 1.5e-300, 0.25, TRUE, b'1000000001', 'x,y',
  '2027-01-08', '2027-01-08 12:00:00.000001', '-100:00:01', 2027, 'two\nlines\r\0\Z', X'00FF275C0A80', X'01', '{"a": [1, "é\\n"]}');
INSERT INTO deliveries (id, supplier_id, note, payload) VALUES (2, 2, '', '');
INSERT INTO without_key VALUES ('same'), ('same');
