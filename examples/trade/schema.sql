-- A trade network: a buyer posts an ask, suppliers make offers, one offer becomes a contract,
-- the goods are shipped, and the contract is settled between two accounts.
-- The write policies are in versioned comments, which MySQL and MariaDB skip.
-- `vinterdb bench` runs on a copy of these tables, without the policies.

-- A party opens and debits only its own accounts, and credits only those of others. A policy sees one row,
-- so it cannot require that each credit has a debit. The ledger shows who made both.
CREATE TABLE accounts (
  id      BIGINT        NOT NULL PRIMARY KEY,
  party   VARCHAR(64)   NOT NULL,
  name    VARCHAR(100)  NOT NULL,
  balance DECIMAL(18,2) NOT NULL
) /*!99999 POLICY (
  INSERT CHECK (NEW.party = CURRENT_PARTY()),
  UPDATE CHECK (NEW.party = OLD.party AND IF(OLD.party = CURRENT_PARTY(),
    NEW.balance <= OLD.balance,
    NEW.balance >= OLD.balance AND NEW.name = OLD.name)),
  DELETE BY NONE, ALTER BY QUORUM
) */;

-- The list price and available stock of each product. Every party may write every row.
CREATE TABLE prices (
  id         BIGINT        NOT NULL PRIMARY KEY,
  product    VARCHAR(100)  NOT NULL,
  unit_price DECIMAL(12,2) NOT NULL,
  quantity   BIGINT        NOT NULL
) /*!99999 POLICY (ALTER BY QUORUM) */;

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
) /*!99999 POLICY (OWNER COLUMN party, ALTER BY QUORUM) */;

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

-- status: proposed (or withdrawn) by the buyer, signed and shipped by the seller, then settled by the buyer.
-- Each side signs for itself and the terms never change, so buyer_party and seller_party agreed to a signed row.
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
  buyer_party  VARCHAR(64),
  seller_party VARCHAR(64),
  KEY by_ask (ask_id),
  KEY by_buyer (buyer_id)
) /*!99999 POLICY (
  INSERT CHECK (NEW.buyer_party = CURRENT_PARTY() AND NEW.seller_party <> CURRENT_PARTY() AND NEW.status = 'proposed'),
  UPDATE CHECK (
    NEW.buyer_party = OLD.buyer_party AND NEW.seller_party = OLD.seller_party AND NEW.buyer_id = OLD.buyer_id
    AND NEW.seller_id = OLD.seller_id AND NEW.ask_id = OLD.ask_id AND NEW.offer_id = OLD.offer_id AND NEW.quantity = OLD.quantity
    AND NEW.amount = OLD.amount AND NEW.created_at = OLD.created_at AND NEW.details = OLD.details
    AND CURRENT_PARTY() = CASE
      WHEN OLD.status = 'proposed' AND NEW.status = 'withdrawn' THEN OLD.buyer_party
      WHEN OLD.status = 'proposed' AND NEW.status = 'signed'    THEN OLD.seller_party
      WHEN OLD.status = 'signed'   AND NEW.status = 'shipped'   THEN OLD.seller_party
      WHEN OLD.status = 'shipped'  AND NEW.status = 'settled'   THEN OLD.buyer_party
    END),
  DELETE BY NONE, ALTER BY QUORUM
) */;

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
