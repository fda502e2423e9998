// The controls that select a table, a ledger state and a key range. Their URL parameters are those of
// the API: table, height or time, index, and one from and to per leading index column.
import { fetchJSON } from "./api.js";
import { createElement, createField, createGroup, createSelect, setChildren } from "./dom.js";
import { formatRFC3339, formatTimestamp, parseTimestamp, timeZone } from "./time.js";

/** Returns the tables at the state that parameters select. If that fails, it returns the newest ones with the error. */
export async function fetchTables(parameters) {
  try {
    return await fetchJSON("tables", parameters);
  } catch (error) {
    return { ...await fetchJSON("tables"), error };
  }
}

function createStateControls(parameters) {
  // The default has no UTC offset, which would be wrong after the date is edited to another season.
  const time = parameters.get("time")?.replace("T", " ") ?? formatTimestamp(Date.now() * 1000).split(".")[0];
  const timeInput = createElement("input", { name: "time", size: 32, required: true, placeholder: "YYYY-MM-DD HH:MM:SS", value: time });
  const heightInput = createElement("input", { name: "height", type: "number", min: 1, required: true, value: parameters.get("height") ?? "" });
  const modeSelect = createSelect("state", [["now", "Now"], ["time", "A date and time"], ["height", "A ledger height"]],
    ["time", "height"].find((name) => parameters.has(name)), updateFields);
  const fields = createGroup("toolbar");
  function updateFields() {
    setChildren(fields,
      modeSelect.value === "time" && createField(`Date and time (${timeZone})`, timeInput),
      modeSelect.value === "height" && createField("Height", heightInput));
  }
  function listParameters() {
    if (modeSelect.value === "time") {
      return [["time", formatRFC3339(parseTimestamp(timeInput.value))]];
    }
    return modeSelect.value === "height" ? [["height", heightInput.value]] : [];
  }
  updateFields();
  return { elements: [createField("As of", modeSelect), fields], listParameters };
}

/**
 * A search uses the leading columns of one index. Only the last of them can have a range, because bounds
 * compare as tuples: a range on an earlier column would not restrict the later ones.
 */
function createRangeControls(indexes, parameters) {
  let [initialFrom, initialTo] = [parameters.getAll("from"), parameters.getAll("to")];
  const isMatch = JSON.stringify(initialFrom) === JSON.stringify(initialTo);
  const initialMode = !isMatch ? "range" : initialFrom.length > 0 ? "match" : "all";
  const prefixes = indexes.flatMap((description) => description.columns.map((_, index, columns) => ({ ...description, columns: columns.slice(0, index + 1) })));
  const modeSelect = createSelect("rows", [["all", "All rows"], ["match", "Matching a value"], ["range", "In a range"]], initialMode, updateFields);
  const prefixSelect = createSelect("index", prefixes.map(({ name, columns }) => [`${name}:${columns.length}`, columns.join(" and ")]),
    `${parameters.get("index") ?? ""}:${Math.max(initialFrom.length, initialTo.length)}`, updateFields);
  const getPrefix = () => prefixes[prefixSelect.selectedIndex] ?? { name: "", columns: [] };
  const fields = createGroup("toolbar");

  function updateFields() {
    const createInput = (label, name, value) =>
      createField(label, createElement("input", { name, value, size: 12, required: name === "equal", placeholder: name !== "equal" && "no limit" }));
    const createInputs = (column, index, columns) => modeSelect.value === "range" && index === columns.length - 1
      ? [createInput(`${column} at least`, "from", initialFrom[index]), createInput(`${column} at most`, "to", initialTo[index])]
      : createInput(`${column} is`, "equal", initialFrom[index]);
    setChildren(fields, modeSelect.value !== "all" && [createField("Search by", prefixSelect), getPrefix().columns.map(createInputs)]);
    [initialFrom, initialTo] = [[], []];
  }
  function listParameters() {
    const inputs = [...fields.querySelectorAll("input")].filter((input) => input.value !== "");
    const bounds = inputs.flatMap(({ name, value }) => name === "equal" ? [["from", value], ["to", value]] : [[name, value]]);
    return bounds.length > 0 ? [["index", getPrefix().name], ...bounds] : [];
  }
  function listTruncatedColumns() {
    const { columns, prefix_lengths: lengths = [] } = getPrefix();
    return listParameters().length === 0 ? [] : columns.map((name, index) => ({ name, length: lengths[index] })).filter(({ length }) => length > 0);
  }
  updateFields();
  return { elements: [createField("Rows", modeSelect), fields], listParameters, listTruncatedColumns };
}

/** Returns the controls, set from parameters, and a function that lists their current parameters. */
export function createSelector(tables, parameters) {
  const selectedName = parameters.get("table") || tables[0]?.name;
  const names = [...new Set([...tables.map((table) => table.name), selectedName])].filter(Boolean);
  const tableSelect = createSelect("table", names.map((name) => [name, name]), selectedName, () => resetRange(new URLSearchParams()));
  const state = createStateControls(parameters);
  const rangeControls = createGroup("toolbar");
  let range;
  function resetRange(rangeParameters) {
    range = createRangeControls(tables.find((table) => table.name === tableSelect.value)?.indexes ?? [], rangeParameters);
    setChildren(rangeControls, range.elements);
  }
  resetRange(parameters);
  return {
    tableSelect, rangeControls, stateControls: state.elements,
    listTruncatedColumns: () => range.listTruncatedColumns(),
    listParameters: () => [["table", tableSelect.value], ...state.listParameters(), ...range.listParameters()],
  };
}
