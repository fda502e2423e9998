// The values that a column can hold, as in docs/reference/row-format.md. Replay checks those of a row, but not those of a payload.
const Kind = { null: 0, int: 1, uint: 2, decimal: 3, float: 4, double: 5, string: 6, datetime: 7, time: 8 };
// By kind, the wire types of a field: null, varint, uvarint or bytes.
const WIRE_TYPES = [[0], [1], [2], [1, 3], [2], [2], [3], [1], [1]];
const INTEGER_BITS = { TINYINT: 8n, SMALLINT: 16n, MEDIUMINT: 24n, INT: 32n, BIGINT: 64n };
const MAX_CODE_POINTS = { 6: 0xffff, 7: 0xffff, 8: 0xffff, 9: 0x7f, 10: 0x7f, 13: 0xffff }; // By collation.
const MAX_JSON_DEPTH = 100;
const SECOND = 1_000_000n;
const DATETIME_RANGE = [-62_135_596_800n * SECOND, 253_402_300_800n * SECOND - 1n];
const TIME_RANGES = {
  DATE: DATETIME_RANGE, DATETIME: DATETIME_RANGE, TIMESTAMP: [SECOND, (1n << 32n) * SECOND - 1n], TIME: [-3_020_399n * SECOND, 3_020_399n * SECOND],
};

const isInRange = (number, lowest, highest) => number >= lowest && number <= highest;

/** Returns undefined unless `payload` is the canonical form of a coefficient. */
function decodeCoefficient(payload) {
  if (!Buffer.isBuffer(payload)) return payload;
  if (payload.length < 9 || payload[0] > 1 || payload[1] === 0) return undefined;
  const coefficient = BigInt(`0x${payload.toString('hex', 1)}`) * (payload[0] === 1 ? -1n : 1n);
  return BigInt.asIntN(64, coefficient) === coefficient ? undefined : coefficient;
}

function isCanonical({ kind, scale, wireType, payload }) {
  if (!WIRE_TYPES[kind]?.includes(wireType)) return false;
  if (kind === Kind.decimal) return scale <= 255 && decodeCoefficient(payload) !== undefined;
  return scale === 0 && (kind !== Kind.float || payload < 1n << 32n);
}

/** Returns undefined for invalid UTF-8. */
function decodeText(payload) {
  const text = payload.toString();
  return Buffer.from(text).equals(payload) ? text : undefined;
}

function isValidJson(text) {
  try {
    JSON.parse(text);
  } catch {
    return false;
  }
  // The parsed value lacks the members that a duplicate name replaced, so the depth comes from the text.
  let [depth, isInString, isEscaped] = [0, false, false];
  for (const character of text) {
    if (!isInString) depth += Number('[{'.includes(character)) - Number(']}'.includes(character));
    if (depth > MAX_JSON_DEPTH) return false;
    isInString = isInString !== (character === '"' && !isEscaped);
    isEscaped = character === '\\' && !isEscaped;
  }
  return true;
}

function fitsStringColumn(payload, { type, length, collation }) {
  if (type === 'BINARY') return BigInt(payload.length) === length;
  if (type === 'VARBINARY' || type === 'BLOB') return payload.length <= length;
  const text = decodeText(payload);
  if (text === undefined) return false;
  if (type === 'JSON') return isValidJson(text);
  const characters = [...text];
  return (type === 'TEXT' ? payload : characters).length <= length && (type !== 'CHAR' || !text.endsWith(' '))
    && characters.every((character) => character.codePointAt(0) <= (MAX_CODE_POINTS[collation] ?? Infinity));
}

function fitsTypeOfColumn({ kind, scale, payload }, column) {
  const { type, isUnsigned } = column;
  const fitsFloat = (number) => Number.isFinite(number) && (number >= 0 || !isUnsigned);
  if (type in INTEGER_BITS) {
    const limit = 1n << (INTEGER_BITS[type] - 1n);
    return isUnsigned ? kind === Kind.uint && payload < 2n * limit : kind === Kind.int && isInRange(payload, -limit, limit - 1n);
  }
  if (type in TIME_RANGES) {
    const resolution = type === 'DATE' ? 86_400n * SECOND : 10n ** BigInt(6 - column.scale);
    return kind === (type === 'TIME' ? Kind.time : Kind.datetime) && payload % resolution === 0n && isInRange(payload, ...TIME_RANGES[type]);
  }
  switch (type) {
    case 'DECIMAL': {
      const largest = 10n ** BigInt(column.precision) - 1n;
      return kind === Kind.decimal && scale === column.scale && isInRange(decodeCoefficient(payload), isUnsigned ? 0n : -largest, largest);
    }
    case 'FLOAT':
      return kind === Kind.float && fitsFloat(new Float32Array(Uint32Array.of(Number(payload)).buffer)[0]);
    case 'DOUBLE':
      return kind === Kind.double && fitsFloat(new Float64Array(BigUint64Array.of(payload).buffer)[0]);
    case 'YEAR':
      return kind === Kind.uint && (payload === 0n || isInRange(payload, 1901, 2155));
    case 'ENUM':
      return kind === Kind.uint && isInRange(payload, 1, column.members.length);
    case 'SET':
      return kind === Kind.uint && payload >> BigInt(column.members.length) === 0n;
    case 'BIT':
      return kind === Kind.uint && payload >> column.length === 0n;
    default:
      return kind === Kind.string && fitsStringColumn(payload, column);
  }
}

/** Returns whether a self-describing `value` is in canonical form and, if there is a `column`, is one of its values. */
export function fitsColumn(value, column) {
  return isCanonical(value) && (!column || (value.kind === Kind.null ? column.isNullable : fitsTypeOfColumn(value, column)));
}
