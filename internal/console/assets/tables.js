import { fetchJSON } from "./api.js";
import { createChangeContent, createOperationBadge } from "./changes.js";
import {
  createCard, createElement, createField, createForm, createGroup, createHint, createLink, createNotice, createStaleNotice,
  createSubmitButton, createTable, createTitle, createValue, openPage,
} from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { createSelector, fetchTables } from "./selector.js";
import { formatTimestamp } from "./time.js";

export async function renderTables(parameters) {
  const list = await fetchTables(parameters);
  const selector = createSelector(list.tables, parameters);
  const form = createForm(() => openPage("tables", selector.listParameters()),
    createGroup("toolbar", createField("Table", selector.tableSelect), selector.stateControls, selector.rangeControls, createSubmitButton("Show rows")));
  selector.tableSelect.addEventListener("change", () => form.requestSubmit());
  return [
    createTitle("Tables", "See any table as it is now, or exactly as it was at any earlier moment."),
    createStaleNotice(list.stale),
    createCard("", form),
    await renderRows(list, selector.tableSelect.value, parameters).catch((error) => createNotice("error", error.message)),
  ];
}

async function renderRows(list, table, parameters) {
  if (list.error) {
    throw list.error;
  }
  if (!table) {
    return createNotice("info", "At this height there is no table that your token covers.");
  }
  // A fixed height or time keeps the label, the rows and the following pages consistent.
  const range = [...parameters].filter(([name]) => ["index", "from", "to"].includes(name));
  const selection = [["table", table], ["height", list.height], ...range];
  const page = await fetchJSON("rows", [...selection, ["start", parameters.get("start") ?? ""]]);
  const rowCount = list.tables.find(({ name }) => name.toLowerCase() === table.toLowerCase()).row_count;
  const disputed = parameters.has("time") ? [["table", table], ["time", parameters.get("time")], ...range] : selection;
  return createCard("",
    createGroup("title",
      createGroup("", createElement("h2", {}, table),
        createHint(`At height ${formatNumber(list.height)} (${formatTimestamp(list.time)}) the table had ${formatCount(rowCount, "row")}.`)),
      createLink("Prove this selection", "disputes", disputed, "button")),
    createTable(["", ...page.columns], page.rows.map(({ key, cells }) =>
      [createLink("Timeline", "row", { table, height: list.height, key }), ...cells.map(createValue)])),
    page.rows.length === 0 && createHint("No rows match."),
    page.next && createGroup("toolbar", createLink("Next page", "tables", [...disputed, ["start", page.next]], "button")));
}

export async function renderTimeline(parameters) {
  const timeline = await fetchJSON("timeline", parameters);
  return [
    createTitle(`${parameters.get("table")} ${timeline.key_text}`, `Who changed this row or its table, newest first, up to height ${formatNumber(timeline.height)}.`),
    createStaleNotice(timeline.stale),
    timeline.versions.length === 0 ? createNotice("info", "There are no changes to show.") : createGroup("stack timeline", timeline.versions.map(createVersion)),
    timeline.next && createGroup("toolbar", createLink("Earlier changes", "row", { ...Object.fromEntries(parameters), start: timeline.next }, "button")),
  ];
}

function createVersion(version) {
  const { party, user, time, height, position } = version;
  return createCard("",
    createGroup("title",
      createElement("p", {}, createOperationBadge(version), party && ["by ", createElement("b", {}, party), ", user ", createElement("bdi", {}, user)]),
      createHint(`${formatTimestamp(time)} · height ${formatNumber(height)} · `, createLink(`transaction ${position}`, "transaction", { position }))),
    createChangeContent(version));
}
