-- A trade network: a buyer posts an ask, suppliers make offers, one of them becomes a contract,
-- the goods are shipped, and the buyer pays. Every node enforces the policies, whatever SQL a party runs.
-- They are in versioned comments, which MySQL and MariaDB skip. docs/guide/rules.md explains their patterns.
-- A SELECT rule makes columns confidential: only the parties that it names can read them (docs/guide/confidential.md).

-- Each party has one clearing account, which starts at 0 and has a limited overdraft. A party debits only its own,
-- and each transaction's credits equal its debits. A payer may record which contract a credit is for.
-- Balances are public, so a payment here reveals its amount.
CREATE TABLE accounts (
  id               BIGINT        NOT NULL PRIMARY KEY,
  party            VARCHAR(64)   COLLATE utf8mb4_bin NOT NULL UNIQUE,
  name             VARCHAR(100)  NOT NULL,
  balance          DECIMAL(18,2) NOT NULL DEFAULT 0 CHECK (balance >= -1000000),
  paid_contract_id BIGINT,
  paid_amount      DECIMAL(18,2)
) /*!99999 POLICY (
  INSERT CHECK (party = CURRENT_PARTY() AND balance = 0 AND paid_amount IS NULL),
  UPDATE COLUMNS (balance, paid_contract_id, paid_amount),
  UPDATE CHECK (
    (NEW.balance >= OLD.balance OR OLD.party = CURRENT_PARTY())
    AND ((NEW.paid_contract_id, NEW.paid_amount) <=> (OLD.paid_contract_id, OLD.paid_amount)
      OR NEW.paid_amount = NEW.balance - OLD.balance AND NEW.paid_amount > 0)),
  TRANSACTION CHECK (SUM(NEW.balance) = SUM(OLD.balance)),
  ALTER BY QUORUM
) */;

-- The list price and available stock of each product. Every party may write every row.
CREATE TABLE prices (
  id         BIGINT        NOT NULL PRIMARY KEY,
  product    VARCHAR(100)  NOT NULL,
  unit_price DECIMAL(12,2) NOT NULL,
  quantity   BIGINT        NOT NULL
) /*!99999 POLICY (ALTER BY QUORUM) */;

-- status: open, then contracted or withdrawn. Nothing else changes, so the deadline stays. Only the buyer knows its limit.
CREATE TABLE asks (
  id          BIGINT        NOT NULL PRIMARY KEY,
  party       VARCHAR(64)   NOT NULL,
  buyer_id    BIGINT        NOT NULL,
  product_id  BIGINT        NOT NULL,
  quantity    INT           NOT NULL CHECK (quantity > 0),
  price_limit DECIMAL(12,2) NOT NULL,
  status      VARCHAR(12)   NOT NULL,
  created_at  TIMESTAMP     NOT NULL DEFAULT CURRENT_TIMESTAMP,
  details     VARCHAR(2048) NOT NULL,
  closes_at   TIMESTAMP     NOT NULL,
  KEY by_product (product_id)
) /*!99999 POLICY (
  SELECT (price_limit) BY (party),
  OWNER COLUMN party,
  INSERT CHECK (
    status = 'open'
    AND ABS(TIMESTAMPDIFF(MINUTE, created_at, LEDGER_TIME())) < 5
    AND party = (SELECT party FROM accounts WHERE id = NEW.buyer_id)),
  UPDATE COLUMNS (status),
  UPDATE CHECK (OLD.status = 'open' AND NEW.status IN ('contracted', 'withdrawn')),
  ALTER BY QUORUM
) */;

-- A supplier makes or revises its offer while the ask is open. The deadline counts in the ledger's time.
-- Its rivals see that it has made an offer, but only the buyer can read the terms.
CREATE TABLE offers (
  id          BIGINT        NOT NULL PRIMARY KEY,
  party       VARCHAR(64)   COLLATE utf8mb4_bin NOT NULL,
  ask_id      BIGINT        NOT NULL,
  seller_id   BIGINT        NOT NULL,
  unit_price  DECIMAL(12,2) NOT NULL,
  created_at  TIMESTAMP     NOT NULL DEFAULT CURRENT_TIMESTAMP,
  details     VARCHAR(2048) NOT NULL,
  buyer_party VARCHAR(64)   NOT NULL,
  UNIQUE KEY by_ask (ask_id, party)
) /*!99999 POLICY (
  SELECT (unit_price, details) BY (party, buyer_party),
  OWNER COLUMN party,
  INSERT CHECK (
    ABS(TIMESTAMPDIFF(MINUTE, created_at, LEDGER_TIME())) < 5
    AND party = (SELECT party FROM accounts WHERE id = NEW.seller_id)
    AND LEDGER_TIME() < (SELECT closes_at FROM asks WHERE id = NEW.ask_id AND status = 'open' AND party = NEW.buyer_party)),
  UPDATE COLUMNS (unit_price, details),
  UPDATE CHECK (LEDGER_TIME() < (SELECT closes_at FROM asks WHERE id = NEW.ask_id AND status = 'open')),
  ALTER BY QUORUM
) */;

-- status: proposed (or withdrawn) by the buyer, then signed, shipped and settled by the seller.
-- Each side signs for itself and the terms never change, so buyer_party and seller_party agreed to a signed row.
-- Only those two can read the amount, so the seller checks it before it signs, and the payment in its account before it settles.
CREATE TABLE contracts (
  id           BIGINT        NOT NULL PRIMARY KEY,
  ask_id       BIGINT        NOT NULL,
  offer_id     BIGINT        NOT NULL,
  buyer_id     BIGINT        NOT NULL,
  seller_id    BIGINT        NOT NULL,
  quantity     INT           NOT NULL,
  amount       DECIMAL(18,2) NOT NULL,
  status       VARCHAR(12)   NOT NULL,
  created_at   TIMESTAMP     NOT NULL DEFAULT CURRENT_TIMESTAMP,
  details      VARCHAR(2048) NOT NULL,
  buyer_party  VARCHAR(64)   NOT NULL,
  seller_party VARCHAR(64)   NOT NULL,
  UNIQUE KEY by_ask (ask_id),
  KEY by_buyer (buyer_id)
) /*!99999 POLICY (
  SELECT (amount, details) BY (buyer_party, seller_party),
  INSERT CHECK (
    buyer_party = CURRENT_PARTY() AND seller_party <> CURRENT_PARTY() AND status = 'proposed'
    AND ABS(TIMESTAMPDIFF(MINUTE, created_at, LEDGER_TIME())) < 5
    AND EXISTS (SELECT 1 FROM asks WHERE id = NEW.ask_id AND status = 'contracted'
      AND party = NEW.buyer_party AND buyer_id = NEW.buyer_id AND quantity = NEW.quantity)
    AND EXISTS (SELECT 1 FROM offers WHERE id = NEW.offer_id
      AND ask_id = NEW.ask_id AND party = NEW.seller_party AND seller_id = NEW.seller_id)),
  UPDATE COLUMNS (status),
  UPDATE CHECK (
    CURRENT_PARTY() = CASE
      WHEN OLD.status = 'proposed' AND NEW.status = 'withdrawn' THEN OLD.buyer_party
      WHEN OLD.status = 'proposed' AND NEW.status = 'signed'    THEN OLD.seller_party
      WHEN OLD.status = 'signed'   AND NEW.status = 'shipped'   THEN OLD.seller_party
      WHEN OLD.status = 'shipped'  AND NEW.status = 'settled'   THEN OLD.seller_party
    END
    AND (NEW.status <> 'settled'
      OR EXISTS (SELECT 1 FROM accounts WHERE id = NEW.seller_id AND paid_contract_id = NEW.id))),
  ALTER BY QUORUM
) */;

-- Only the seller ships, and in all no more than the contract's quantity.
CREATE TABLE shipments (
  id          BIGINT        NOT NULL PRIMARY KEY,
  contract_id BIGINT        NOT NULL,
  quantity    INT           NOT NULL CHECK (quantity > 0),
  created_at  TIMESTAMP     NOT NULL DEFAULT CURRENT_TIMESTAMP,
  details     VARCHAR(2048) NOT NULL,
  KEY by_contract (contract_id)
) /*!99999 POLICY (
  APPEND ONLY,
  INSERT CHECK (
    ABS(TIMESTAMPDIFF(MINUTE, created_at, LEDGER_TIME())) < 5
    AND CURRENT_PARTY() = (SELECT seller_party FROM contracts WHERE id = NEW.contract_id AND status IN ('signed', 'shipped'))
    AND (SELECT SUM(quantity) FROM shipments WHERE contract_id = NEW.contract_id) <= (SELECT quantity FROM contracts WHERE id = NEW.contract_id)),
  ALTER BY QUORUM
) */;

-- Any party's scanner may report on a shipment, also late. Scanners generate the keys, so they are random.
CREATE TABLE shipment_events (
  id          BINARY(16)    NOT NULL PRIMARY KEY,
  shipment_id BIGINT        NOT NULL,
  kind        VARCHAR(16)   NOT NULL,
  created_at  DATETIME      NOT NULL,
  details     VARCHAR(2048) NOT NULL,
  KEY by_shipment (shipment_id, created_at)
) /*!99999 POLICY (
  APPEND ONLY,
  INSERT CHECK (EXISTS (SELECT 1 FROM shipments WHERE id = NEW.shipment_id)),
  ALTER BY QUORUM
) */;

-- Who drives a shipment. Only the carrier and the recipient can read that, and the carrier can erase it for good:
--   UPDATE deliveries SET driver = NULL, phone = NULL WHERE shipment_id = 1;
--   ERASE HISTORY (driver) FROM deliveries WHERE shipment_id = 1;
CREATE TABLE deliveries (
  shipment_id BIGINT       NOT NULL PRIMARY KEY,
  carrier     VARCHAR(64)  NOT NULL,
  recipient   VARCHAR(64)  NOT NULL,
  driver      VARCHAR(100),
  phone       VARCHAR(32)
) /*!99999 POLICY (
  SELECT (driver, phone) BY (carrier, recipient) ERASE BY (carrier),
  OWNER COLUMN carrier,
  INSERT CHECK (EXISTS (SELECT 1 FROM shipments WHERE id = NEW.shipment_id)),
  UPDATE COLUMNS (driver, phone),
  ALTER BY QUORUM
) */;
