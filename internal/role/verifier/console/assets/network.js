import { downloadFile, fetchJSON } from "./api.js";
import { createChart } from "./chart.js";
import {
  createBadge, createCard, createElement, createForm, createGroup, createHint, createNotice, createSelect, createVerifierNotices,
  createSubmitButton, createTable, createTitle, openPage, setChildren, updateChildren,
} from "./dom.js";
import { countersignatureNote, formatCount, formatDuration, formatNumber } from "./format.js";
import { formatTimestamp } from "./time.js";

const refreshMilliseconds = 2000;
/** A refresh that takes longer than this marks the page as out of date, before the request itself times out. */
const slowResponseMilliseconds = 1500;
const lagWarningSeconds = 5;
const windows = [["60", "Last minute"], ["600", "Last 10 minutes"], ["3600", "Last hour"], ["86400", "Last 24 hours"], ["2592000", "Last 30 days"]];
const alarmTitles = new Map([
  ["fork", "The ordering service signed two different histories"],
  ["retired_key_fork", "Retired log keys signed a different history"],
  ["rollback", "The ordering service discarded saved transactions"],
  ["withheld", "The ordering service is withholding saved transactions"],
  ["wrong_state", "A node signed a wrong result"],
  ["clock_skew", "Ledger time differs from the parties' clocks"],
  ["imposed_admin_key", "A quorum replaced this party's administration key"],
  ["conflicting_recovery", "A quorum follows another branch than this node"],
  ["abandoned_key_change", "A recovery undid a change of this party's node keys"],
  ["corrupt_state", "Stored rows were damaged or edited"],
  ["corrupt_ledger", "The stored ledger was damaged or edited"],
]);

export async function renderNetwork(parameters, signal) {
  const windowSeconds = parameters.get("window") ?? windows[0][0];
  const [health, alarms, body] = [createGroup("stack"), createGroup("stack"), createGroup("stack")];
  let shownAlarms, warnings = [];

  async function refreshContent() {
    const network = await fetchJSON("network", { window: windowSeconds });
    const createNotices = () => [createHealthNotice(network), ...createVerifierNotices(network), ...(network.throttles ?? []).map(createThrottleNotice)];
    updateChildren(health, createNotices());
    warnings = createNotices().filter((notice) => notice && !notice.classList.contains("success"));
    updateChildren(body, createMetrics(network), createCharts(network, windowSeconds), createParties(network));
    // Replacing unchanged alarms would interrupt a click or a text selection.
    if (shownAlarms !== JSON.stringify(network.alarms)) {
      shownAlarms = JSON.stringify(network.alarms);
      setChildren(alarms, health, network.alarms.toReversed().map(createAlarm));
    }
  }
  const showOutOfDate = (reason) => updateChildren(health, createNotice("error", "The figures below are out of date. ", reason), warnings.map((notice) => notice.cloneNode(true)));
  function scheduleRefresh() {
    setTimeout(async () => {
      if (!signal.aborted) {
        const timer = setTimeout(showOutOfDate, slowResponseMilliseconds, "The verifier is not responding.");
        await refreshContent().catch((error) => showOutOfDate(error.message));
        clearTimeout(timer);
        scheduleRefresh();
      }
    }, refreshMilliseconds);
  }

  await refreshContent();
  scheduleRefresh();
  const windowSelect = createSelect("window", windows, windowSeconds, () => openPage("network", { window: windowSelect.value }));
  windowSelect.ariaLabel = "Period of the plots";
  return [createTitle("Network", "The whole network as this verifier sees it, updated every 2 seconds.", windowSelect), alarms, body];
}

const isServing = (node) => node.reachable && node.ready && !node.stale;
const isHealthy = (node) => isServing(node) && !node.alarm_kinds && !node.archive_failing;

const maxListedNodeCount = 6;
const unreadableBatchText = "This verifier cannot read older batches, so their proofs fail.";

/** Returns the level and text of what the unhealthy nodes mean for users. */
function describeImpact({ nodes, parties, quorum, has_unreadable_batch, archive_failing }) {
  const hasHealthyNode = (party, role) => nodes.some((node) => node.party === party && node.role === role && isServing(node));
  const signerCount = parties.filter(({ party }) => hasHealthyNode(party, "verifier")).length;
  const blockedParties = parties.map(({ party }) => party).filter((party) => !hasHealthyNode(party, "replica"));
  const writeImpact = blockedParties.length > 0 ? `Writes may have stopped for ${blockedParties.join(", ")}.`
    : nodes.some((node) => node.alarm_kinds) ? "A node with an alarm may refuse writes." : "All parties can write.";
  if (!nodes.some((node) => node.role === "log" && node.leader && isServing(node))) {
    return ["error", "Writes have stopped, or this verifier is cut off: it reaches no leader of the ordering service."];
  }
  if (signerCount < quorum) {
    return ["error", `New changes cannot be proved: ${quorum} parties must countersign, and only ${signerCount} can. ${writeImpact}`];
  }
  if (has_unreadable_batch) {
    return ["error", `${writeImpact} ${unreadableBatchText}`];
  }
  return ["warning", archive_failing ? writeImpact : `${writeImpact} Proofs are available.`];
}

/** Returns a sentence that names nodes, or false if there are none. */
function formatNodeList(label, nodes) {
  const omittedCount = nodes.length - maxListedNodeCount;
  const names = nodes.slice(0, maxListedNodeCount).map((node) => node.name).join(", ");
  return nodes.length > 0 && ` ${label}: ${names}${omittedCount > 0 ? ` and ${formatCount(omittedCount, "other node")}` : ""}.`;
}

function createHealthNotice(network) {
  const { nodes, alarms } = network;
  const [level, impact] = describeImpact(network);
  const nodeLists = [
    formatNodeList("With an alarm", nodes.filter((node) => node.alarm_kinds)),
    formatNodeList("Stale or unreachable", nodes.filter((node) => !isServing(node))),
    formatNodeList("Without their archive", nodes.filter((node) => node.archive_failing)),
  ];
  if (alarms.some((alarm) => !alarm.acknowledged) || nodes.some((node) => node.alarm_kinds)) {
    return createNotice("error", "An integrity alarm is active. Tell your operator, and keep the evidence. ", impact, nodeLists);
  }
  if (!nodes.every(isHealthy)) {
    return createNotice(level, createElement("b", {}, impact), nodeLists, " No reachable node reports an integrity alarm.");
  }
  if (network.has_unreadable_batch) {
    return createNotice("error", createElement("b", {}, unreadableBatchText), " All nodes are up to date. No integrity alarm is active.");
  }
  return createNotice("success", `All ${nodes.length} nodes are up to date. No integrity alarm is active.`);
}

function createThrottleNotice({ party, transactions_per_second, reason }) {
  return createNotice("warning", createElement("b", {}, `The log limits ${party} to ${formatCount(transactions_per_second, "transaction")} per second,`), ` because ${reason}.`);
}

function createAlarm(alarm) {
  const downloadEvidence = () => downloadFile(`evidence-${alarm.id}.json`, `../v1/alarms/${encodeURIComponent(alarm.id)}/evidence`);
  return createCard([alarm.acknowledged ? createBadge("info", "Acknowledged") : createBadge("error", "Alarm"), alarmTitles.get(alarm.kind) ?? alarm.kind],
    createElement("p", {}, alarm.message),
    createGroup("title",
      createHint(`Kind: ${alarm.kind}. Raised ${formatTimestamp(Date.parse(alarm.raised_at) * 1000)} at height ${formatNumber(alarm.height)}.`),
      alarm.evidence_file ? createForm(downloadEvidence, createSubmitButton("Download evidence")) : createHint("This alarm has no evidence file.")));
}

function createMetrics(network) {
  const createMetric = (label, value, explanation) => createCard(label, createElement("strong", {}, value), createHint(explanation));
  const formatRate = (rate) => Number.isFinite(rate) ? formatNumber(rate) : "unknown";
  const meanThroughput = network.throughput.reduce((sum, point) => sum + point.per_second, 0) / network.throughput.length;
  const { median, p99 } = network.latency.at(-1) ?? {};
  return createGroup("metrics",
    createMetric("Ledger height", formatNumber(network.height), "batches of transactions so far"),
    createMetric("Countersigned height", formatNumber(network.quorum_height), `confirmed by at least ${network.quorum} of ${network.parties.length} parties`),
    createMetric("Transactions per second", formatRate(network.current_per_second), `in the last 5 s; ${formatRate(meanThroughput)} over the period`),
    createMetric("Commit latency", median ? formatDuration(median) : "–", median ? `current median; 99th percentile ${formatDuration(p99)}` : "no commit in the last sample"));
}

function createCharts(network, windowSeconds) {
  const range = { start: network.time - windowSeconds * 1e6, end: network.time };
  const createPlot = (legend, options) => createCard("",
    createGroup("title", createElement("h2", {}, options.label),
      createGroup("toolbar", legend.map((text, index) => createElement("span", { class: `series-${index}` }, `● ${text}`)))),
    createChart({ ...range, ...options, legend }));
  return createGroup("columns",
    createPlot(["transactions per second"], {
      label: "Throughput", points: network.throughput, fields: ["per_second"], formatValue: formatNumber,
      emptyText: network.stale ? "Unknown while this verifier is stale" : network.has_unreadable_batch ? "No transactions in the readable batches" : "No transactions in this period",
    }),
    createPlot(["median", "99th percentile"], {
      label: "Commit latency", points: network.latency, fields: ["median", "p99"], formatValue: formatDuration,
      emptyText: "No commits sampled. Latency is recorded while this page is open.",
    }));
}

function createNodeBadge(node) {
  const height = `height ${formatNumber(node.height)}`;
  if (!node.reachable) {
    return createBadge("error", `${node.name}: unreachable`);
  }
  if (isHealthy(node)) {
    return createBadge("success", `${node.name}${node.leader ? " (leader)" : ""} · ${formatNumber(node.height)}`, `Up to date at ${height}`);
  }
  const conditions = [node.stale ? "stale" : !node.ready && "not ready", node.alarm_kinds && `alarm (${node.alarm_kinds.join(", ")})`,
    node.archive_failing && "archive unavailable", node.detail, height];
  return createBadge(node.alarm_kinds ? "error" : "warning", `${node.name}: ${conditions.filter(Boolean).join(", ")}`);
}

function createParties({ parties, nodes }) {
  const listBadges = (party) => nodes.filter((node) => node.party === party).map(createNodeBadge);
  const createLag = (seconds) => seconds < lagWarningSeconds
    ? createElement("span", { class: "nowrap" }, formatDuration(seconds))
    : createBadge("warning", createElement("span", { class: "nowrap" }, `${formatDuration(seconds)} behind`));
  return createCard("Parties and nodes",
    createHint("Every party re-executes the ledger and countersigns the result. ", countersignatureNote,
      " A party's lag is the age of the oldest batch that it has not signed."),
    createTable(["Party", "Countersigned", "Lag", "Nodes and their heights"], [
      ...parties.map((party) => [
        createElement("b", {}, party.party), party.countersigned_height > 0 ? formatNumber(party.countersigned_height) : "unknown",
        party.lag_seconds !== null ? createLag(party.lag_seconds) : createBadge("warning", "unknown"), listBadges(party.party),
      ]),
      ["Ordering service", "–", "–", listBadges("")],
    ], "stacked"));
}
