import { fetchJSON } from "./api.js";
import { createChangeContent, createImportBadge, createOperationBadge, lastVoterNote, listKeyParameters } from "./changes.js";
import {
  createCard, createElement, createField, createForm, createGroup, createHint, createLink, createNotice,
  createSubmitButton, createTable, createTitle, openPage,
} from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { createRemovalList, createRemovalNotice } from "./removals.js";
import { createSelector, fetchTables, findTable } from "./selector.js";
import { formatTimestamp } from "./time.js";
import { createExpander, createValue, isExcerpt } from "./values.js";

const selectEntries = (parameters, ...names) => [...parameters].filter(([name]) => names.includes(name));

export async function renderTables(parameters) {
  const list = await fetchTables(parameters);
  const selector = createSelector(list, parameters, { allowsScan: true });
  const shownTable = selector.tableSelect.value;
  const listOrder = () => selector.tableSelect.value === shownTable && findTable(list, shownTable)?.columns.includes(parameters.get("sort"))
    ? selectEntries(parameters, "sort", "descending") : [];
  const form = createForm(() => openPage("tables", [...selector.listParameters(), ...listOrder()]),
    createGroup("toolbar", createField("Table", selector.tableSelect), selector.stateControls, selector.rangeControls, createSubmitButton("Show rows")));
  selector.tableSelect.addEventListener("change", () => form.requestSubmit());
  return [
    createTitle("Tables", "See any table as it is now, or exactly as it was at any earlier moment."),
    createCard("", form),
    createRemovalNotice(list.removal, list.height),
    createPastNotice(list, parameters),
    await renderRows(list, selector, parameters).catch((error) => createNotice("error", error.message)),
    createRemovalList(list.removals),
  ];
}

function createPastNotice(list, parameters) {
  const isSelected = ["height", "time", "pinned"].some((name) => parameters.has(name));
  return isSelected && !list.error && list.height < list.newest_height && createNotice("warning",
    `These are the rows as of height ${formatNumber(list.height)}. The ledger has since reached height ${formatNumber(list.newest_height)}. `,
    createLink("Show the current rows", "tables", [...parameters].filter(([name]) => !["height", "time", "pinned", "page"].includes(name))));
}

async function renderRows(list, selector, parameters) {
  const table = selector.tableSelect.value;
  if (list.error) {
    throw list.error;
  }
  if (!table) {
    return createNotice("info", "At this height there is no table that your token covers.");
  }
  const selectParameters = (...names) => selectEntries(parameters, ...names);
  // The selector has resolved the searched columns against the indexes of this height.
  const search = (parameters.has("by") ? selector.listParameters() : [...parameters]).filter(([name]) => ["index", "column", "by", "text", "from", "to"].includes(name));
  const order = selectParameters("sort", "descending");
  // The route has one "page" per page after the first: the number of earlier matches, and the API's start parameter.
  const pages = selectParameters("page");
  const [offsetText, start] = pages.at(-1)?.[1].split("-") ?? ["0", ""];
  const offset = Number(offsetText);
  // A fixed height or time keeps the label, the rows and the following pages consistent.
  const page = await fetchJSON("rows", [["table", table], ["height", list.height], ...search, ...order, ["start", start]]);
  const state = [["table", table], parameters.has("time") ? ["time", parameters.get("time")] : ["height", list.height]];
  const selection = [...state, ...search];

  function createHeading(column) {
    const [isSorted, isDescending] = [parameters.get("sort") === column, parameters.has("descending")];
    const direction = isSorted && !isDescending ? [["descending", "1"]] : [];
    return [createLink(column, "tables", [["table", table], ...selectParameters("time", "height"), ...search, ["sort", column], ...direction]), isSorted && (isDescending ? " ▼" : " ▲")];
  }
  const createTimelineLink = (label, key) => createLink(label, "row", { table, height: list.height, key });
  const createRowLinks = (row) => [createTimelineLink("Timeline", row.key), " · ", createLink("Prove", "disputes", [...state, ...listKeyParameters(row)])];
  function createCells({ key, cells }) {
    const loadWholeValue = async (index) => createValue((await fetchJSON("row", { table, height: list.height, key }))[index]);
    return cells.map((cell, index) => isExcerpt(cell) ? createExpander(createValue(cell), "Show all", () => loadWholeValue(index)) : createValue(cell));
  }
  const pageState = parameters.has("time") || parameters.has("height") ? state : [["table", table], ["pinned", list.height]];
  const createPageLink = (label, pageParameters) => createLink(label, "tables", [...pageState, ...search, ...order, ...pageParameters], "button");
  const isInterrupted = page.is_partial && page.match_count === page.rows.length;
  return createCard("",
    createGroup("title",
      createGroup("", createElement("h2", {}, table),
        createHint(`At height ${formatNumber(list.height)} (${formatTimestamp(list.time)}) the table had ${formatCount(findTable(list, table).row_count, "row")}.`,
          search.length > 0 && ` Found ${formatCount(offset + page.match_count, "matching row")}${page.is_partial ? " so far" : ""}.`)),
      !parameters.has("column") && !parameters.has("text") && createLink("Prove this selection", "disputes", selection, "button")),
    createElement("details", {}, createElement("summary", {}, "Rules in force at this height"), createElement("p", {}, createElement("code", {}, findTable(list, table).policy))),
    createTable(["", ...page.columns.map(createHeading)], page.rows.map((row) => [[createImportBadge(row), createRowLinks(row)], ...createCells(row)])),
    page.absent_key && createNotice("info", "This key has a row at another height. ", createTimelineLink("Its timeline", page.absent_key)),
    isInterrupted && createNotice("warning", "Only a part of this large table has been searched."),
    createGroup("title",
      createHint(page.rows.length > 0 ? `Rows ${formatNumber(offset + 1)} to ${formatNumber(offset + page.rows.length)}` : !isInterrupted && offset === 0 && "No rows match."),
      createGroup("toolbar",
        pages.length > 0 && createPageLink("Previous page", pages.slice(0, -1)),
        page.next && createPageLink(isInterrupted ? "Continue the search" : "Next page", [...pages, ["page", `${offset + page.rows.length}-${page.next}`]]))));
}

export async function renderTimeline(parameters) {
  const timeline = await fetchJSON("timeline", parameters);
  const row = Object.fromEntries(parameters);
  return [
    createTitle(`${parameters.get("table")} ${timeline.key_text}`, `Who changed this row or its table, newest first, up to height ${formatNumber(timeline.height)}.`),
    timeline.may_omit_versions && createNotice("warning", "Versions may be missing: the table had another primary key, or a name that your token does not cover."),
    timeline.versions.length === 0 ? createNotice("info", "There are no changes to show.") : createGroup("stack timeline", timeline.versions.map((version) => createVersion(version, row))),
    timeline.next && createGroup("toolbar", createLink("Earlier changes", "row", { ...row, start: timeline.next }, "button")),
  ];
}

function createVersion(version, row) {
  const { table, party, user, time, height, position, other_key: otherKey } = version;
  // A deleted row is proved as it last was, so that the bundle's later changes have the deletion.
  const provenHeight = version.operation === "delete" ? height - 1 : height;
  return createCard("",
    createGroup("title",
      createElement("p", {}, createOperationBadge(version), party && ["by ", createElement("b", {}, party), ", user ", createElement("bdi", {}, user)]),
      createHint(`${formatTimestamp(time)} · height ${formatNumber(height)} · `, createLink(`transaction ${position}`, "transaction", { position }),
        version.key_values && [" · ", createLink("Prove", "disputes", [["table", table], ["height", provenHeight], ...listKeyParameters(version)])])),
    otherKey && createNotice("info", `The same transaction ${version.operation === "delete" ? "inserted" : "deleted"} `,
      createLink(otherKey.key_text, "row", { table, height, key: otherKey.key }), ". An update of the primary key is recorded in this way."),
    createChangeContent(version, version, row),
    version.details && createHint(lastVoterNote));
}
