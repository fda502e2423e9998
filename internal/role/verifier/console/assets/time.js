// Timestamps from the API are Unix microseconds. They are shown in the browser's time zone with all digits
// and the UTC offset, so that a copied time selects the same moment.

export const timeZone = Intl.DateTimeFormat().resolvedOptions().timeZone;

const millisecondsPerMinute = 60_000;
const millisecondsPerDay = 86_400_000;
const timePattern = /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d)?(?:\.(\d{1,6})\d*)? ?(Z|[+-]\d\d:\d\d)?$/;

const padDigits = (number, length) => String(number).padStart(length, "0");
const getOffsetMinutes = (milliseconds) => -new Date(milliseconds).getTimezoneOffset();
const formatOffset = (minutes) => `${minutes < 0 ? "-" : "+"}${padDigits(Math.floor(Math.abs(minutes) / 60), 2)}:${padDigits(Math.abs(minutes) % 60, 2)}`;

/** Returns timestamp in RFC 3339 form, as the API expects it. */
export function formatRFC3339(timestamp) {
  const milliseconds = Math.floor(timestamp / 1e6) * 1000;
  const offset = getOffsetMinutes(milliseconds);
  const localTime = new Date(milliseconds + offset * millisecondsPerMinute).toISOString().slice(0, -5);
  return `${localTime}.${padDigits(timestamp - milliseconds * 1000, 6)}${formatOffset(offset)}`;
}

/** Returns timestamp in the form YYYY-MM-DD HH:MM:SS.ffffff+HH:MM. */
export const formatTimestamp = (timestamp) => formatRFC3339(timestamp).replace("T", " ");

/** Is the inverse of both formats. A time without an offset is local, and must occur exactly once. */
export function parseTimestamp(text) {
  const [, date, minute, second = ":00", fraction = "", offset] = timePattern.exec(text.trim()) ?? [];
  const localTime = `${date}T${minute}${second}`;
  const milliseconds = Date.parse(localTime + (offset ?? "Z"));
  if (Number.isNaN(milliseconds) || !new Date(`${localTime}Z`).toISOString().startsWith(localTime)) {
    throw new Error(`"${text}" is not a date and time of the form YYYY-MM-DD HH:MM:SS.`);
  }
  const offsetMinutes = offset ? 0 : findLocalOffset(text, milliseconds);
  return (milliseconds - offsetMinutes * millisecondsPerMinute) * 1000 + Number(fraction.padEnd(6, "0"));
}

/** Returns the UTC offset in minutes of a local time. localMilliseconds is that time, read as if it were UTC. */
function findLocalOffset(text, localMilliseconds) {
  const candidates = new Set([-millisecondsPerDay, millisecondsPerDay].map((shift) => getOffsetMinutes(localMilliseconds + shift)));
  const offsets = [...candidates].filter((offset) => getOffsetMinutes(localMilliseconds - offset * millisecondsPerMinute) === offset);
  if (offsets.length !== 1) {
    const problem = offsets.length === 0 ? "does not exist" : "occurs twice";
    throw new Error(`${text} ${problem} in ${timeZone}. Add the UTC offset: ${[...candidates].map(formatOffset).join(" or ")}.`);
  }
  return offsets[0];
}
