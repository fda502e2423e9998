-- The tables of the trade workload. They resemble examples/trade/schema.sql, and stay fixed so that results remain comparable.

CREATE TABLE accounts (
  id      BIGINT        NOT NULL PRIMARY KEY,
  party   VARCHAR(64)   NOT NULL,
  name    VARCHAR(100)  NOT NULL,
  balance DECIMAL(18,2) NOT NULL
);

CREATE TABLE prices (
  id         BIGINT        NOT NULL PRIMARY KEY,
  product    VARCHAR(100)  NOT NULL,
  unit_price DECIMAL(12,2) NOT NULL,
  quantity   BIGINT        NOT NULL
);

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

CREATE TABLE offers (
  id         BIGINT        NOT NULL PRIMARY KEY,
  party      VARCHAR(64)   NOT NULL,
  ask_id     BIGINT        NOT NULL,
  seller_id  BIGINT        NOT NULL,
  unit_price DECIMAL(12,2) NOT NULL,
  created_at DATETIME      NOT NULL,
  details    VARCHAR(2048) NOT NULL,
  KEY by_ask (ask_id, unit_price)
);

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
);

CREATE TABLE shipments (
  id          BIGINT        NOT NULL PRIMARY KEY,
  contract_id BIGINT        NOT NULL,
  quantity    INT           NOT NULL,
  created_at  DATETIME      NOT NULL,
  details     VARCHAR(2048) NOT NULL,
  KEY by_contract (contract_id)
);

CREATE TABLE shipment_events (
  id          BINARY(16)    NOT NULL PRIMARY KEY,
  shipment_id BIGINT        NOT NULL,
  kind        VARCHAR(16)   NOT NULL,
  created_at  DATETIME      NOT NULL,
  details     VARCHAR(2048) NOT NULL,
  KEY by_shipment (shipment_id, created_at)
);
