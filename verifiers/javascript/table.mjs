// Rows and schemas, as in docs/reference/row-format.md.
import { Reader } from './encoding.mjs';
import { check } from './errors.mjs';
import { formatValue } from './values.mjs';

// In the order of their type bytes, from 1.
const COLUMN_TYPES = [
  'TINYINT', 'SMALLINT', 'MEDIUMINT', 'INT', 'BIGINT', 'DECIMAL', 'FLOAT', 'DOUBLE', 'CHAR', 'VARCHAR', 'TEXT',
  'BINARY', 'VARBINARY', 'BLOB', 'DATE', 'TIME', 'DATETIME', 'TIMESTAMP', 'YEAR', 'ENUM', 'SET', 'BIT', 'JSON',
];

const [UNVALIDATED_FLAG, POLICY_SECTIONS_FLAG, CONFIDENTIAL_RULES_TAG] = [0x80, 4, 9];
const ABSENT_TABLE_ID = (1n << 64n) - 1n;

/** Returns a field's column ID, its wire type and its payload: null, a BigInt or a Buffer. */
export function readField(reader) {
  const tag = reader.readUvarint();
  const wireType = Number(tag % 4n);
  const readPayload = [() => null, reader.readVarint, reader.readUvarint, reader.readBytes][wireType];
  return { id: tag / 4n, wireType, payload: readPayload.call(reader) };
}

/** Returns the payloads of `row` by column ID. */
export function decodeFields(row) {
  const fields = new Map();
  for (const reader = new Reader(row); reader.remaining.length > 0; ) {
    const { id, payload } = readField(reader);
    fields.set(id, payload);
  }
  return fields;
}

function readColumn(reader) {
  const column = {
    id: reader.readUvarint(),
    name: reader.readString(),
    type: COLUMN_TYPES[reader.readByte() - 1],
    isUnsigned: reader.readByte() === 1,
    precision: reader.readByte(),
    scale: reader.readByte(),
    collation: reader.readByte(),
    length: reader.readUvarint(),
    members: reader.readList(() => reader.readString()),
    isNullable: reader.readByte() === 1,
    isAutoIncrement: reader.readByte() === 1,
    isHidden: reader.readByte() === 1,
    defaultSql: reader.readString(),
    onUpdateSql: reader.readString(),
    comment: reader.readString(),
    fillValue: readField(reader).payload,
  };
  check(column.type, `column ID ${column.id} has an unknown type byte`);
  return column;
}

/** Reads one value for each letter of `layout`: u is a uvarint, b a byte, s bytes, U a list of uvarints and S a list of bytes. */
function readValues(reader, layout) {
  const readers = {
    u: () => reader.readUvarint(), b: () => reader.readByte(), s: () => reader.readBytes(), U: () => reader.readList(readers.u), S: () => reader.readList(readers.s),
  };
  return [...layout].map((letter) => readers[letter]());
}

function skipForeignKey(reader) {
  const [, , parentTableId, , , onUpdate] = readValues(reader, 'sUuUbb');
  if (onUpdate & UNVALIDATED_FLAG && parentTableId === ABSENT_TABLE_ID) readValues(reader, 'ssS');
}

function readConfidentialRule(reader) {
  const [idPosition, idIndex, cellColumnId, columnIds, , , , hasErasers] = readValues(reader, 'uuuUbUUb');
  if (hasErasers) readValues(reader, 'UU');
  return { idPosition, idIndex, cellColumnId, columnIds };
}

/** Reads a schema from its indexes on. Only its confidential rules affect the content of a row. */
function readConfidentialRules(reader) {
  reader.readList(() => readValues(reader, 'usUUbs')); // Indexes.
  reader.readList(() => readValues(reader, 'sssb')); // Checks.
  reader.readList(skipForeignKey);
  if (!(readValues(reader, 'bUbUbUubb').at(-1) & POLICY_SECTIONS_FLAG)) return [];
  const [, hasReferences] = readValues(reader, 'bb');
  readValues(reader, hasReferences ? 'bUssssss' : 'ssssss');
  const section = reader.readList(() => readValues(reader, 'bs')).find(([tag]) => tag === CONFIDENTIAL_RULES_TAG);
  return section ? new Reader(section[1]).readList(readConfidentialRule) : [];
}

/** Decodes the parts of a schema that affect the content of a row. */
export function decodeSchema(encoded) {
  check(Buffer.isBuffer(encoded), 'the catalog row has no schema');
  const reader = new Reader(encoded);
  const formatVersion = reader.readByte();
  check([1, 2, 3, 4].includes(formatVersion), `schema format version=${formatVersion}, expected 1 to 4`);
  return {
    tableId: reader.readUvarint(),
    database: reader.readString(),
    name: reader.readString(),
    schemaVersion: reader.readUvarint(),
    ownerPartyId: reader.readUvarint(),
    defaultCollation: reader.readByte(),
    comment: reader.readString(),
    lastColumnId: reader.readUvarint(),
    lastIndexId: reader.readUvarint(),
    columns: reader.readList(readColumn),
    primaryKey: reader.readList(() => reader.readUvarint()),
    confidentialRules: readConfidentialRules(reader),
  };
}

/** Returns whether `row` starts with the label of an import, the field with column ID 0. */
export const isImportedRow = (row) => row[0] === 0;

/** Returns the columns of `schema` without those that hold cells. */
export const listReportedColumns = ({ columns, confidentialRules }) => columns.filter(({ id }) => !confidentialRules.some((rule) => rule.cellColumnId === id));

/** Returns the text form of each of `columns` in a row by column name, with null for NULL. `sealedTexts` take precedence over `fields`. */
export function formatRow(columns, fields, sealedTexts) {
  return Object.fromEntries(columns.map((column) => {
    const payload = fields.has(column.id) ? fields.get(column.id) : column.fillValue;
    return [column.name, sealedTexts.get(column.id) ?? (payload === null ? null : formatValue(column, payload))];
  }));
}
