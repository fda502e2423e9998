// Rows and schemas, as in docs/reference/row-format.md.
import { Reader } from './encoding.mjs';
import { check } from './errors.mjs';
import { formatValue } from './values.mjs';

// In the order of their type bytes, from 1.
const COLUMN_TYPES = [
  'TINYINT', 'SMALLINT', 'MEDIUMINT', 'INT', 'BIGINT', 'DECIMAL', 'FLOAT', 'DOUBLE', 'CHAR', 'VARCHAR', 'TEXT',
  'BINARY', 'VARBINARY', 'BLOB', 'DATE', 'TIME', 'DATETIME', 'TIMESTAMP', 'YEAR', 'ENUM', 'SET', 'BIT', 'JSON',
];

/** Returns a field's column ID and its payload: null, a BigInt or a Buffer. */
function readField(reader) {
  const tag = reader.readUvarint();
  const readPayload = [() => null, reader.readVarint, reader.readUvarint, reader.readBytes][Number(tag % 4n)];
  return { id: tag / 4n, payload: readPayload.call(reader) };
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

/** Decodes a schema up to its columns. The later fields do not affect the content of a row. */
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
  };
}

/** Returns whether `row` starts with the label of an import, the field with column ID 0. */
export const isImportedRow = (row) => row[0] === 0;

/** Returns the text form of each of `columns` in `row` by column name, with null for NULL. */
export function formatRow(columns, row) {
  const fields = decodeFields(row);
  return Object.fromEntries(columns.map((column) => {
    const payload = fields.has(column.id) ? fields.get(column.id) : column.fillValue;
    return [column.name, payload === null ? null : formatValue(column, payload)];
  }));
}
