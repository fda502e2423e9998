// Timestamps from the API are Unix microseconds. They are shown in the browser's time zone.

export const timeZone = Intl.DateTimeFormat().resolvedOptions().timeZone;

export const formatNumber = (number) => number.toLocaleString("en", number < 100 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Returns the local time of date in the form YYYY-MM-DDTHH:MM:SS.mmm. */
export const formatLocalISO = (date) => new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, -1);
export const formatTimestamp = (timestamp) => formatLocalISO(new Date(timestamp / 1000)).replace("T", " ");

export function formatDuration(seconds) {
  const [unitSeconds, unit] = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]].find(([size]) => seconds >= size) ?? [0.001, "ms"];
  return `${formatNumber(seconds / unitSeconds)} ${unit}`;
}
