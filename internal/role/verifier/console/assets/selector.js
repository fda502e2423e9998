// The controls that select a table, a ledger state and a key range. Their URL parameters are those of
// the API: table, height or time, and either text, or an index or column with one by, from and to per searched column.
import { fetchJSON } from "./api.js";
import { createBadge, createElement, createField, createGroup, createIntegerInput, createSelect, readInteger, setChildren } from "./dom.js";
import { areEqualNames, findRemoval } from "./removals.js";
import { formatRFC3339, formatTimestamp, parseTimestamp, timeZone } from "./time.js";

export const findTable = (list, name) => list.tables.find((table) => areEqualNames(table.name, name));

/**
 * Returns the tables at the state that parameters select, with the last removal of the selected one. If that fails, it returns
 * the newest ones with the error. Without a selected state, the list is that of the height in "pinned", or a removed table's last one (is_last_height),
 * and has is_implicit_height. The controls then select no state, so that the next search finds current rows.
 * It gives the columns in parameters their names in the list.
 */
export async function fetchTables(parameters) {
  const hasState = parameters.has("height") || parameters.has("time");
  const fetchAtHeight = async (height) => ({ ...await fetchJSON("tables", [...parameters, ["height", height]]), is_implicit_height: true });
  try {
    let list = await (parameters.has("pinned") && !hasState ? fetchAtHeight(parameters.get("pinned")) : fetchJSON("tables", parameters));
    const removal = findRemoval(list, parameters.get("table") || list.tables[0]?.name);
    if (removal && !findTable(list, removal.table) && !hasState) {
      parameters.set("table", removal.table);
      list = { ...await fetchAtHeight(removal.height - 1), is_last_height: true };
    }
    const renamedColumns = new Map(Object.entries(list.renamed_columns ?? {}));
    for (const name of ["by", "column", "sort"]) {
      const columns = parameters.getAll(name);
      parameters.delete(name);
      columns.forEach((column) => parameters.append(name, renamedColumns.get(column) ?? column));
    }
    return { ...list, removal };
  } catch (error) {
    return { ...await fetchJSON("tables"), error };
  }
}

function createStateControls(parameters, newestLabel) {
  // The default has no UTC offset, which would be wrong after the date is edited to another season.
  const time = parameters.get("time")?.replace("T", " ") ?? formatTimestamp(Date.now() * 1000).split(".")[0];
  const timeInput = createElement("input", { name: "time", size: 32, required: true, placeholder: "YYYY-MM-DD HH:MM:SS", value: time });
  const heightInput = createIntegerInput("height", parameters.get("height") ?? "");
  const modeSelect = createSelect("state", [["now", newestLabel], ["time", "A date and time"], ["height", "A ledger height"]],
    ["time", "height"].find((name) => parameters.has(name)), updateFields);
  const fields = createGroup("toolbar");
  function updateFields() {
    setChildren(fields,
      modeSelect.value === "time" && createField(`Date and time (${timeZone})`, timeInput),
      modeSelect.value === "height" && createField("Height", heightInput),
      modeSelect.value !== "now" && createBadge("warning", "Past state", "The rows exclude all later changes."));
  }
  function listParameters() {
    if (modeSelect.value === "time") {
      return [["time", formatRFC3339(parseTimestamp(timeInput.value))]];
    }
    return modeSelect.value === "height" ? [["height", readInteger(heightInput)]] : [];
  }
  updateFields();
  return { elements: [createField("As of", modeSelect), fields], listParameters };
}

/**
 * Returns the column lists by which table can be searched: the leading columns of each index and, if allowsScan, every other column.
 * Only the last column of a list can have a range, because bounds compare as tuples.
 */
function listSearchTargets(table, allowsScan) {
  const indexed = (table?.indexes ?? []).flatMap(({ name, columns }) => columns.map((_, index) =>
    ({ id: `${name}:${index + 1}`, parameter: ["index", name], columns: columns.slice(0, index + 1) })));
  const unindexed = (table?.columns ?? []).filter((name) => allowsScan && !indexed.some(({ columns }) => columns[0] === name));
  return [...indexed, ...unindexed.map((name) => ({ id: `${name}:scan`, parameter: ["column", name], columns: [name] }))];
}

/** Returns the ID of the target that parameters select. If no target has their columns, it adds one, so that the values never move to other columns. */
function selectTarget(targets, parameters, columnCount) {
  const columns = parameters.getAll(parameters.has("column") ? "column" : "by");
  const id = `${parameters.get("index") ?? ""}:${columnCount}`;
  if (columns.length === 0) {
    return id;
  }
  const matches = targets.filter((target) => JSON.stringify(target.columns) === JSON.stringify(columns));
  if (matches.length === 0) {
    targets.push({ id: "absent", parameter: ["index", ""], columns });
  }
  return (matches.find((target) => target.id === id) ?? matches[0] ?? targets.at(-1)).id;
}

/** Returns the value of a text input. Unless it was edited, that includes the line breaks which the input removed from its default. */
const readExactValue = (input) => input.value === input.defaultValue.replace(/[\r\n]/g, "") ? input.defaultValue : input.value;

function createRangeControls(table, parameters, allowsScan) {
  let [from, to] = [parameters.getAll("from"), parameters.getAll("to")];
  const isMatch = JSON.stringify(from) === JSON.stringify(to);
  const initialMode = parameters.has("text") ? "text" : !isMatch ? "range" : from.length > 0 ? "match" : "all";
  const modes = [["all", "All rows"], allowsScan && ["text", "Containing a text"], ["match", "Matching a value"], ["range", "In a range"]];
  const modeSelect = createSelect("rows", modes.filter(Boolean), initialMode, updateFields);
  const targets = listSearchTargets(table, allowsScan);
  const targetId = selectTarget(targets, parameters, Math.max(from.length, to.length));
  const targetSelect = createSelect("index", targets.map(({ id, columns }) => [id, columns.join(" and ")]), targetId, updateFields);
  const getTarget = () => targets[targetSelect.selectedIndex] ?? { columns: [] };
  const textInput = createElement("input", { name: "text", required: true, value: parameters.get("text") ?? "" });
  const [targetField, fields] = [createField("Search by", targetSelect), createGroup("toolbar")];
  // An empty "equal" is the empty string, and an empty limit is no limit.
  const readBound = (name) => [...fields.querySelectorAll(`[name=equal], [name=${name}]`)]
    .filter((input) => input.name === "equal" || readExactValue(input) !== "").map(readExactValue);

  function updateFields() {
    if (fields.querySelector("[name=equal], [name=from]")) {
      [from, to] = [readBound("from"), readBound("to")];
    }
    const createInput = (label, name, value) =>
      createField(label, createElement("input", { name, value, size: 12, placeholder: name === "equal" ? "\\N for NULL" : "no limit" }));
    const createInputs = (column, index, columns) => modeSelect.value === "range" && index === columns.length - 1
      ? [createInput(`${column} at least`, "from", from[index]), createInput(`${column} at most`, "to", to[index])]
      : createInput(`${column} is`, "equal", from[index]);
    targetField.hidden = !["match", "range"].includes(modeSelect.value);
    setChildren(fields, modeSelect.value === "text" && createField("Any column contains", textInput), !targetField.hidden && getTarget().columns.map(createInputs));
  }
  function listParameters() {
    if (modeSelect.value === "text") {
      return [["text", textInput.value]];
    }
    const bounds = ["from", "to"].flatMap((name) => readBound(name).map((value) => [name, value]));
    return bounds.length > 0 ? [getTarget().parameter, ...getTarget().columns.map((name) => ["by", name]), ...bounds] : [];
  }
  updateFields();
  return { elements: [createField("Rows", modeSelect), targetField, fields], listParameters };
}

/** Returns the controls, set from parameters, and a function that lists their current parameters. allowsScan adds the searches that no proof covers. */
export function createSelector(list, parameters, { allowsScan }) {
  const selectedName = parameters.get("table") || list.tables[0]?.name || "";
  const names = [...new Set([...list.tables.map(({ name }) => name), ...list.removals.map(({ table }) => table), selectedName])];
  const formatLabel = (name) => !findTable(list, name) && findRemoval(list, name) ? `${name} (removed)` : name;
  const tableSelect = createSelect("table", names.map((name) => [name, formatLabel(name)]), selectedName, () => resetRange(new URLSearchParams()));
  const state = createStateControls(parameters, list.is_last_height ? "The table's last moment" : "Now");
  const rangeControls = createGroup("toolbar");
  let range;
  function resetRange(rangeParameters) {
    range = createRangeControls(findTable(list, tableSelect.value), rangeParameters, allowsScan);
    setChildren(rangeControls, range.elements);
  }
  resetRange(parameters);
  return {
    tableSelect, rangeControls, stateControls: state.elements,
    listParameters: () => [["table", tableSelect.value], ...state.listParameters(), ...range.listParameters()],
  };
}
