-- A trade network: a buyer posts an ask, suppliers make offers, one offer becomes a contract,
-- the goods are shipped, and the contract is settled between two accounts.
-- The write policies are in versioned comments, which MySQL and MariaDB skip.
-- `vinterdb bench` runs on a copy of these tables, without the policies.

CREATE TABLE accounts (
  id      BIGINT        NOT NULL PRIMARY KEY,
  party   VARCHAR(64)   NOT NULL,
  name    VARCHAR(100)  NOT NULL,
  balance DECIMAL(18,2) NOT NULL
) /*!99999 POLICY (DELETE BY NONE, ALTER BY QUORUM) */;

-- The list price and available stock of each product.
CREATE TABLE prices (
  id         BIGINT        NOT NULL PRIMARY KEY,
  product    VARCHAR(100)  NOT NULL,
  unit_price DECIMAL(12,2) NOT NULL,
  quantity   BIGINT        NOT NULL
);

-- status: open, then contracted.
CREATE TABLE asks (
  id          BIGINT        NOT NULL PRIMARY KEY,
  party       VARCHAR(64)   NOT NULL,
  buyer_id    BIGINT        NOT NULL,
  product_id  BIGINT        NOT NULL,
  quantity    INT           NOT NULL,
  price_limit DECIMAL(12,2) NOT NULL,
  status      VARCHAR(12)   NOT NULL,
  created_at  DATETIME      NOT NULL,
  details     VARCHAR(2048) NOT NULL,
  KEY by_product (product_id)
);

-- A supplier can write only the offers that carry its own party's name.
CREATE TABLE offers (
  id         BIGINT        NOT NULL PRIMARY KEY,
  party      VARCHAR(64)   NOT NULL,
  ask_id     BIGINT        NOT NULL,
  seller_id  BIGINT        NOT NULL,
  unit_price DECIMAL(12,2) NOT NULL,
  created_at DATETIME      NOT NULL,
  details    VARCHAR(2048) NOT NULL,
  KEY by_ask (ask_id, unit_price)
) /*!99999 POLICY (OWNER COLUMN party, ALTER BY QUORUM) */;

-- status: signed, then shipped, then settled. Only a quorum of parties can alter or drop this table.
CREATE TABLE contracts (
  id         BIGINT        NOT NULL PRIMARY KEY,
  ask_id     BIGINT        NOT NULL,
  offer_id   BIGINT        NOT NULL,
  buyer_id   BIGINT        NOT NULL,
  seller_id  BIGINT        NOT NULL,
  quantity   INT           NOT NULL,
  amount     DECIMAL(18,2) NOT NULL,
  status     VARCHAR(12)   NOT NULL,
  payment_id BIGINT,
  created_at DATETIME      NOT NULL,
  details    VARCHAR(2048) NOT NULL,
  KEY by_ask (ask_id),
  KEY by_buyer (buyer_id)
) /*!99999 POLICY (DELETE BY NONE, ALTER BY QUORUM) */;

CREATE TABLE shipments (
  id          BIGINT        NOT NULL PRIMARY KEY,
  contract_id BIGINT        NOT NULL,
  quantity    INT           NOT NULL,
  created_at  DATETIME      NOT NULL,
  details     VARCHAR(2048) NOT NULL,
  KEY by_contract (contract_id)
) /*!99999 POLICY (APPEND ONLY, ALTER BY QUORUM) */;

-- Scanners generate the keys, so they are random.
CREATE TABLE shipment_events (
  id          BINARY(16)    NOT NULL PRIMARY KEY,
  shipment_id BIGINT        NOT NULL,
  kind        VARCHAR(16)   NOT NULL,
  created_at  DATETIME      NOT NULL,
  details     VARCHAR(2048) NOT NULL,
  KEY by_shipment (shipment_id, created_at)
) /*!99999 POLICY (APPEND ONLY, ALTER BY QUORUM) */;
