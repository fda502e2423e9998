import { downloadFile, fetchJSON } from "./api.js";
import { createChangeContent, createOperationBadge } from "./changes.js";
import {
  createBadge, createCard, createElement, createField, createForm, createGroup, createHint, createIntegerInput, createLink, createNotice,
  createSubmitButton, createTable, createTitle, openPage, readInteger,
} from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { formatTimestamp } from "./time.js";

const abortExplanations = {
  conflict: "Another transaction changed data that this one had read, and was ordered first.",
  snapshot_too_old: "It read data that was too old to check for conflicts.",
  schema_changed: "The table's definition changed while it ran.",
  assertion_failed: "A condition that held when it ran no longer held when it was ordered.",
  expired: "It reached the ledger after its expiry time.",
  duplicate_request: "The same request had already been committed.",
  submission_rejected: "Its signature or sequence number was not accepted, so its author is not established.",
  permission_denied: "The party is not allowed to make this change.",
  duplicate_key: "A row with the same key already existed.",
  check_violation: "A value violated one of the table's CHECK constraints.",
  foreign_key_parent_missing: "It referred to a row that does not exist.",
  foreign_key_child_exists: "Other rows still refer to a row that it changed.",
  malformed: "Its body was not validly encoded.",
  null_violation: "It wrote NULL to a NOT NULL column.",
  invalid_value: "A value was not valid for its column's type.",
  out_of_range: "A number was outside its column's range.",
  data_too_long: "A value was too long for its column.",
  division_by_zero: "It divided by zero.",
  limit_exceeded: "It exceeded one of the network's limits.",
  invalid_schema_change: "The schema change is not possible.",
  object_exists: "A database, table or view with that name already existed.",
  object_not_found: "A database or view that it named did not exist.",
};

const createTransactionLink = (position) => createLink(String(position), "transaction", { position });
const formatParty = (party) => party || "not established";

function createOutcomeBadge(outcome) {
  return outcome === "committed" ? createBadge("success", "Committed") : createBadge("error", `Aborted: ${outcome.replaceAll("_", " ")}`);
}

export async function renderActivity() {
  const { recent, contended_keys: contendedKeys } = await fetchJSON("activity");
  const input = createIntegerInput("position");
  return [
    createTitle("Transactions", "Every transaction has a numbered position in the ledger, whether it committed or aborted.",
      createForm(() => openPage("transaction", { position: readInteger(input) }), createGroup("toolbar", createField("Position", input), createSubmitButton("Find"),
        createElement("button", { type: "button", click: () => openPage("transactions") }, "Refresh")))),
    createCard("Most contended keys",
      createHint("The rows on which concurrent transactions conflicted most often since this verifier started."),
      contendedKeys.length === 0 ? createElement("p", {}, "No conflicts.") : createTable(["Table", "Key", "Aborted transactions", "Last winning transaction"],
        contendedKeys.map((entry) => [
          entry.table, createLink(entry.key_text, "row", { table: entry.table, key: entry.key }),
          formatNumber(entry.abort_count), createTransactionLink(entry.winning_position),
        ]))),
    recent.length > 0 && createCard("Newest transactions", createTable(["Position", "Time", "Party", "User", "Outcome"], recent.map((entry) =>
      [createTransactionLink(entry.position), formatTimestamp(entry.time), formatParty(entry.party), entry.user, createOutcomeBadge(entry.outcome)]))),
  ];
}

/** entries is an array of [term, definition]. An entry without a definition is omitted. */
function createDefinitions(entries) {
  return createElement("dl", {}, entries.filter(([, definition]) => definition)
    .map(([term, definition]) => [createElement("dt", {}, term), createElement("dd", {}, definition)]));
}

export async function renderTransaction(parameters) {
  const transaction = await fetchJSON("transaction", parameters);
  const { position, height, outcome, abort, changes, statement, losers = [], missing_vote_count: missingVoteCount } = transaction;
  const offset = Number(parameters.get("offset"));
  return [
    createTitle(`Transaction ${position}`, "Its receipt proves the position and outcome to anyone who has the genesis file.",
      createForm(() => downloadFile(`receipt-${position}.json`, "api/receipt", { position }), createSubmitButton("Download receipt"))),
    createCard("", createDefinitions([
      ["Outcome", transaction.job_outcome ? createBadge("error", `Schema change failed: ${transaction.job_outcome.replaceAll("_", " ")}`) : createOutcomeBadge(outcome)],
      ["Party", formatParty(transaction.party)], ["User", transaction.user],
      ["Time", formatTimestamp(transaction.time)], ["Height", formatNumber(height)], ["Hash", createElement("code", {}, transaction.hash)],
      ["Statement", statement && createElement("code", {}, statement)],
      ["Vote", missingVoteCount && `The statement still needed ${formatCount(missingVoteCount, "vote")} after this one.`],
    ])),
    abort && createCard("Why it aborted",
      createElement("p", {}, abortExplanations[outcome], " This transaction changed nothing."),
      createDefinitions([
        ["Table", abort.table],
        ["Key", abort.row_key ? createLink(abort.key_text, "row", { table: abort.table, key: abort.row_key, height }) : abort.key_text],
        ["Detail", abort.detail],
        ["Winning transaction", abort.winning_position && createTransactionLink(abort.winning_position)],
      ])),
    !abort && changes.length > 0 && createCard("Transactions that lost to this one",
      createElement("p", {}, losers.length === 0 ? "None in the ledger." : losers.map((loser, index) => [index > 0 && ", ", createTransactionLink(loser)])),
      createHint("Up to 50, from the next 500 batches. If error 1213 names only a winning position, the replica node refused the loser before it was ordered, so it is not in the ledger.")),
    !transaction.job_outcome && changes.map((change) => createCard(
      [createOperationBadge(change), change.details ? change.table : createLink(`${change.table} ${change.key_text}`, "row", { table: change.table, key: change.key, height })],
      createChangeContent(change, transaction, { table: change.table, key: change.key, height }))),
    (transaction.has_more_changes || offset > 0) && createGroup("title", createHint(`Changes ${formatNumber(offset + 1)} to ${formatNumber(offset + changes.length)}`),
      transaction.has_more_changes && createLink("Next changes", "transaction", { position, offset: offset + changes.length }, "button")),
    !abort && !statement && changes.length === 0 && createNotice("info", "No changed rows to show. Transactions also define databases, views, users and tokens."),
  ];
}
