import { createHash } from 'node:crypto';
import { openRows } from './confidential.mjs';
import { decodeHex, Reader, uvarint } from './encoding.mjs';
import { check, checkEqual, checkExactlyOne, UnsupportedError } from './errors.mjs';
import { validateBound, verifyCandidateKeys } from './key-index.mjs';
import { verifyHeader, verifyResult, verifyStatement } from './ledger.mjs';
import { computeHash, computeInclusionRoot, computeRangeRoot, Domain, hashLeaf } from './merkle.mjs';
import { RowsDocument, TableSummary } from './structures.mjs';
import { decodeFields, decodeSchema, formatRow, isImportedRow, listReportedColumns } from './table.mjs';
import { formatLedgerTime } from './values.mjs';

const CATALOG_TABLE_ID = 1n;
const ERASURE_REQUESTS_TABLE_ID = 34n;
const SCHEMA_COLUMN_ID = 2n;
const BITS_PER_LEAF = 2048n;
const TOMBSTONE_FLAG = 1;
const PREVIOUS_FLAG = 2;
const VALUE_HASHES_FLAG = 4;
const MIN_LARGE_VALUE_BYTES = 8192;

/** Decodes a Version. `previous` is undefined for a key's first version, and `row` for a tombstone. */
function decodeVersion(encoded) {
  const reader = new Reader(encoded);
  const flags = reader.readByte();
  check(flags <= (TOMBSTONE_FLAG | PREVIOUS_FLAG | VALUE_HASHES_FLAG), `unknown version flags=${flags}`);
  const version = {
    height: reader.readUvarint(),
    position: reader.readUvarint(),
    previous: flags & PREVIOUS_FLAG ? reader.readUvarint() : undefined,
    key: reader.readBytes().toString('hex'),
    columns: reader.readVarint(),
    valueHashes: flags & VALUE_HASHES_FLAG ? reader.readBytes().toString('hex') : undefined,
    row: flags & TOMBSTONE_FLAG ? undefined : reader.readBytes(),
  };
  reader.checkEnd('a version');
  return version;
}

/** Returns the leaf hash of `version`, whose row is a view of `encoded`. Value hashes stand in for the large values. */
function hashVersion(encoded, version) {
  if (version.valueHashes === undefined) return hashLeaf(encoded);
  const values = [...decodeFields(version.row ?? Buffer.of()).values()].filter((payload) => payload?.length >= MIN_LARGE_VALUE_BYTES);
  check(values.length > 0, 'a version has value hashes but no large value');
  checkEqual('value hashes', version.valueHashes, values.map((value) => createHash('sha256').update(value).digest('hex')).join(''));
  const starts = values.map((value) => value.byteOffset - encoded.byteOffset);
  const ends = values.map((value, index) => starts[index] + value.length);
  return hashLeaf(...[0, ...ends].map((end, index) => encoded.subarray(end, starts[index])));
}

/** Returns the TableSummary of `tableId`. A table without versions is absent, and has a count of 0. */
function verifyTableLookup(state, tableId, { first_index: firstIndex, leaves = [], path }) {
  const leafHashes = leaves.map((summary) => hashLeaf(TableSummary.encode(summary)));
  checkEqual('table root', state.table_root, computeRangeRoot(leafHashes, firstIndex, state.table_count, path));
  const summary = leaves.find(({ table }) => table === tableId);
  const isEnclosed = (firstIndex === 0n || leaves[0].table < tableId) && (firstIndex + BigInt(leaves.length) === state.table_count || leaves.at(-1).table > tableId);
  check(summary || isEnclosed, `the lookup neither contains nor encloses table=${tableId}`);
  return summary ?? { table: tableId, version_count: 0n };
}

function verifyVersion(summary, { index, encoded, path }) {
  const bytes = decodeHex(encoded);
  const version = decodeVersion(bytes);
  const root = computeInclusionRoot(hashVersion(bytes, version), index, summary.version_count, path);
  checkEqual(`version root of table=${summary.table}`, summary.version_root, root);
  return version;
}

/** Verifies that the version in `rowProof` was the newest of its key at `height`, and returns it. */
function verifyNewestVersion(summary, height, rowProof) {
  const { index, live } = rowProof;
  const version = verifyVersion(summary, rowProof);
  check(version.height <= height, `version index=${index} has height=${version.height}, above ${height}`);
  checkExactlyOne(rowProof, 'successor', 'live');
  if (live) {
    const bitmap = decodeHex(live.leaf);
    const leafCount = (summary.version_count + BITS_PER_LEAF - 1n) / BITS_PER_LEAF;
    const root = computeInclusionRoot(hashLeaf(bitmap), index / BITS_PER_LEAF, leafCount, live.path);
    checkEqual(`bitmap root of table=${summary.table}`, summary.bitmap_root, root);
    const bitIndex = Number(index % BITS_PER_LEAF);
    check(bitmap[bitIndex >> 3] & (1 << (bitIndex % 8)), `the live bit of version index=${index} is 0`);
  } else {
    const successor = verifyVersion(summary, rowProof.successor);
    checkEqual('previous index of the successor', index, successor.previous);
    check(successor.height > height, `the successor has height=${successor.height}, not above ${height}`);
  }
  return version;
}

function verifyTime(logTree, header, { timestamp, next_batch: nextBatch }) {
  verifyHeader(logTree, nextBatch.header, nextBatch.log_path);
  checkEqual('height of next_batch', header.height + 1n, nextBatch.header.height);
  check(
    header.timestamp <= timestamp && timestamp < nextBatch.header.timestamp,
    `timestamp=${timestamp} is outside [${header.timestamp}, ${nextBatch.header.timestamp})`,
  );
}

/** Returns the keys that need a row proof: the only one of the range, or the candidates that had a version at the document's height. */
function verifyKeys({ height, statement, range, key_index: keyIndex, later_rows: laterRows = [] }, schema, summary) {
  let keys = [range.from];
  if (keyIndex) {
    if (range.index !== 0n) throw new UnsupportedError('a range of a secondary index is not supported');
    for (const bound of [range.from, range.to]) validateBound(schema, bound);
    keys = verifyCandidateKeys(statement.key_index_root, keyIndex, schema.tableId, range, height);
  } else {
    checkEqual('range.index', 0n, range.index);
    checkEqual('range.to', range.from, range.to);
  }
  const remaining = new Set(keys);
  for (const version of laterRows.map((versionProof) => verifyVersion(summary, versionProof))) {
    check(version.previous === undefined && version.height > height, `the later row ${version.key} had a version at height=${height}`);
    check(remaining.delete(version.key), `the later row ${version.key} is repeated or no candidate`);
  }
  return [...remaining];
}

/** Verifies the member `erasures` of a document whose rows have `keys`, and returns the requests. */
function verifyErasures(trust, logTree, { statement, state, erasures: { table, requests = [] } }, schema, keys) {
  check(requests.length > 0, 'the member "erasures" has no request');
  const summary = verifyTableLookup(state, ERASURE_REQUESTS_TABLE_ID, table);
  const { partyNames } = trust.resolveKeys(statement);
  return requests.map((request, offset) => {
    const { height, position, row } = verifyVersion(summary, request);
    verifyHeader(logTree, request.batch.header, request.batch.log_path);
    const [idPosition, idIndex, key, partyId] = decodeFields(row).values();
    const rule = schema.confidentialRules.find((candidate) => candidate.idPosition === idPosition && candidate.idIndex === idIndex);
    check(
      rule && keys.includes(key.toString('hex')) && request.batch.header.height === height && (offset === 0 || requests[offset - 1].index < request.index),
      `the erasure request index=${request.index} is out of order, has another batch, or belongs to no row of the document`,
    );
    return {
      party: partyNames.get(partyId) ?? `party ID ${partyId}`,
      position,
      height,
      time: formatLedgerTime(request.batch.header.timestamp),
      columns: rule.columnIds.map((id) => schema.columns.find((column) => column.id === id).name),
      encoded_key: key.toString('hex'),
    };
  });
}

/** Verifies a document of type `rows` for a key or range of the primary index, and returns what it proves. */
export function verifyRowProof(trust, document) {
  RowsDocument.validate(document, '$');
  const { height, statement, batch, time, state, range, rows = [], disclosures = [] } = document;

  const logTree = verifyStatement(trust, statement);
  verifyHeader(logTree, batch.header, batch.log_path);
  checkEqual('height', batch.header.height, height);
  if (time) verifyTime(logTree, batch.header, time);

  checkEqual('state height', statement.last_height, state.height);
  const stateDigest = computeHash(Domain.stateDigest, uvarint.encode(state.table_count), decodeHex(state.table_root));
  verifyResult(statement, { ...state, state_digest: stateDigest }, state.result_path);

  const catalog = verifyTableLookup(state, CATALOG_TABLE_ID, document.catalog);
  const catalogRow = verifyNewestVersion(catalog, height, document.schema).row;
  check(catalogRow, `the schema is a tombstone at height=${height}`);
  const schema = decodeSchema(decodeFields(catalogRow).get(SCHEMA_COLUMN_ID));

  const summary = verifyTableLookup(state, schema.tableId, document.table);
  const keys = verifyKeys(document, schema, summary);
  checkEqual('row proof count', keys.length, rows.length);
  const versions = rows.map((rowProof) => verifyNewestVersion(summary, height, rowProof));
  versions.forEach((version, index) => checkEqual('row key', keys[index], version.key));
  const [columns, encodedRows] = [listReportedColumns(schema), versions.map(({ row }) => row).filter(Boolean)];
  const fieldsByRow = encodedRows.map(decodeFields);
  const { sealedTextsByRow, payloadCounts } = openRows(document.network_id, schema, fieldsByRow, disclosures);
  const importedRows = encodedRows.flatMap((row, index) => (isImportedRow(row) ? [index] : []));

  return {
    height,
    time: formatLedgerTime(batch.header.timestamp),
    ...(time && { requested_time: formatLedgerTime(time.timestamp) }),
    countersigned_height: statement.last_height,
    table: formatQualifiedName(schema),
    ...(document.key_index ? { encoded_range: { from: range.from, to: range.to } } : { encoded_key: range.from }),
    columns: columns.map(({ name }) => name),
    rows: fieldsByRow.map((fields, index) => formatRow(columns, fields, sealedTextsByRow[index])),
    row_count: encodedRows.length,
    ...(importedRows.length > 0 && { imported_row_count: importedRows.length, imported_rows: importedRows }),
    ...(payloadCounts && { payloads: payloadCounts }),
    ...(document.erasures && { erasure_requests: verifyErasures(trust, logTree, document, schema, versions.filter(({ row }) => row).map(({ key }) => key)) }),
  };
}

/** Returns DATABASE.TABLE, with backquotes around a part that would otherwise be ambiguous. */
function formatQualifiedName({ database, name }) {
  const quoteIfMatching = (text, pattern) => (pattern.test(text) ? `\`${text.replaceAll('`', '``')}\`` : text);
  return `${quoteIfMatching(database, /^`|\./)}.${quoteIfMatching(name, /^`/)}`;
}
