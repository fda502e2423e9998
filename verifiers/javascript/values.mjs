// The text form of values, as in docs/reference/row-format.md.
const MICROSECONDS_PER_SECOND = 1_000_000n;

const padDigits = (number, digitCount) => String(number).padStart(digitCount, '0');
const splitSign = (number) => (number < 0n ? ['-', -number] : ['', number]);

function formatFraction(microseconds, digitCount) {
  return digitCount === 0 ? '' : `.${padDigits(microseconds, 6).slice(0, digitCount)}`;
}

function formatDateTime(timestamp, digitCount) {
  const fraction = ((timestamp % MICROSECONDS_PER_SECOND) + MICROSECONDS_PER_SECOND) % MICROSECONDS_PER_SECOND;
  const isoText = new Date(Number((timestamp - fraction) / 1000n)).toISOString();
  return isoText.replace('T', ' ').replace('.000Z', formatFraction(fraction, digitCount));
}

/** Formats Unix microseconds as RFC 3339 in UTC. */
export const formatLedgerTime = (timestamp) => `${formatDateTime(timestamp, 6).replace(' ', 'T')}Z`;

function formatTime(duration, digitCount) {
  const [sign, microseconds] = splitSign(duration);
  const seconds = microseconds / MICROSECONDS_PER_SECOND;
  const parts = [seconds / 3600n, (seconds / 60n) % 60n, seconds % 60n].map((part) => padDigits(part, 2));
  return sign + parts.join(':') + formatFraction(microseconds % MICROSECONDS_PER_SECOND, digitCount);
}

function formatDecimal(payload, scale) {
  const [sign, magnitude] = Buffer.isBuffer(payload)
    ? [payload[0] === 1 ? '-' : '', BigInt(`0x${payload.toString('hex', 1)}`)]
    : splitSign(payload);
  const digits = padDigits(magnitude, scale + 1);
  return scale === 0 ? sign + digits : `${sign}${digits.slice(0, -scale)}.${digits.slice(-scale)}`;
}

/** Writes the shortest digits of `rounded` in the notation that the magnitude of the exact `value` selects. */
function formatFloatingPoint(value, rounded = value) {
  const sign = value < 0 || Object.is(value, -0) ? '-' : '';
  const [mantissa, exponentText] = Math.abs(rounded).toExponential().split('e');
  const exponent = Number(exponentText);
  if (value !== 0 && (Math.abs(value) < 1e-15 || Math.abs(value) >= 1e15)) return `${sign}${mantissa}e${exponent}`;
  if (exponent < 0) return `${sign}0.${'0'.repeat(-exponent - 1)}${mantissa.replace('.', '')}`;
  return sign + Math.abs(rounded);
}

/** JavaScript has no shortest form for binary32, so this tries both neighbors at each digit count. */
function formatFloat(bits) {
  const [value] = new Float32Array(Uint32Array.of(Number(bits)).buffer);
  const magnitude = Math.abs(value);
  const [digits, exponent] = magnitude.toExponential(100).replace('.', '').split('e');
  for (let digitCount = 1; digitCount <= 9; digitCount++) {
    const lower = Number(digits.slice(0, digitCount));
    const remainder = Number(`0.${digits.slice(digitCount)}`);
    const isUpperNearer = remainder > 0.5 || (remainder === 0.5 && (lower % 2 === 1 || magnitude === 2 ** -12));
    const rounded = (isUpperNearer ? [lower + 1, lower] : [lower, lower + 1])
      .map((coefficient) => Number(`${coefficient}e${exponent - digitCount + 1}`))
      .find((candidate) => Math.fround(candidate) === magnitude);
    if (rounded !== undefined) return formatFloatingPoint(value, rounded);
  }
  throw new RangeError(`FLOAT bits=${bits} are not a finite number`);
}

const formatDouble = (bits) => formatFloatingPoint(new Float64Array(BigUint64Array.of(bits).buffer)[0]);

/** Returns the text form of a field's non-NULL `payload` in `column`. */
export function formatValue(column, payload) {
  switch (column.type) {
    case 'DECIMAL':
      return formatDecimal(payload, column.scale);
    case 'FLOAT':
      return formatFloat(payload);
    case 'DOUBLE':
      return formatDouble(payload);
    case 'BINARY':
    case 'VARBINARY':
    case 'BLOB':
      return `0x${payload.toString('hex')}`;
    case 'DATE':
      return formatDateTime(payload, 0).slice(0, 10);
    case 'DATETIME':
    case 'TIMESTAMP':
      return formatDateTime(payload, column.scale);
    case 'TIME':
      return formatTime(payload, column.scale);
    case 'YEAR':
      return padDigits(payload, 4);
    case 'ENUM':
      return column.members[Number(payload) - 1];
    case 'SET':
      return column.members.filter((_, index) => (payload >> BigInt(index)) & 1n).join(',');
    default: // Integers, BIT, character strings and JSON.
      return payload.toString();
  }
}
