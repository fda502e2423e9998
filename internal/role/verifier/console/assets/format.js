export const countersignatureNote = "A countersignature confirms the ledger, not consent to a row.";

export const formatNumber = (number) => number.toLocaleString("en", number < 100 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatDuration(seconds) {
  const [unitSeconds, unit] = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]].find(([size]) => seconds >= size) ?? [0.001, "ms"];
  return `${formatNumber(seconds / unitSeconds)} ${unit}`;
}
