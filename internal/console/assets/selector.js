// The controls that select a table, a ledger state and a key range. Their URL parameters are those of
// the API: table, height or time, index, and one from and to per leading index column.
import { fetchJSON } from "./api.js";
import { createElement, createField, createGroup, createSelect, setChildren } from "./dom.js";
import { formatLocalISO, timeZone } from "./format.js";

/** Returns the tables at the state that parameters select. If that fails, it returns the newest ones with the error. */
export async function fetchTables(parameters) {
  try {
    return await fetchJSON("tables", parameters);
  } catch (error) {
    return { ...await fetchJSON("tables"), error };
  }
}

function createStateControls(parameters) {
  const time = new Date(Date.parse(parameters.get("time")) || Math.floor(Date.now() / 1000) * 1000);
  const timeInput = createElement("input", { name: "time", type: "datetime-local", step: "0.001", required: true, value: formatLocalISO(time) });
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
      return [["time", new Date(timeInput.value).toISOString()]];
    }
    return modeSelect.value === "height" ? [["height", heightInput.value]] : [];
  }
  updateFields();
  return { elements: [createField("As of", modeSelect), fields], listParameters };
}

/** Returns the values of inputs without the trailing empty ones. */
function readBound(inputs) {
  const values = inputs.map((input) => input.value);
  const bound = values.slice(0, values.findLastIndex(Boolean) + 1);
  if (bound.includes("")) {
    throw new Error("Fill in the columns from left to right. Only the last ones may be empty.");
  }
  return bound;
}

function createRangeControls(indexes, parameters) {
  let initialValues = { from: parameters.getAll("from"), to: parameters.getAll("to") };
  const isMatch = JSON.stringify(initialValues.from) === JSON.stringify(initialValues.to);
  const initialMode = !isMatch ? "range" : initialValues.from.length > 0 ? "match" : "all";
  const modeSelect = createSelect("rows", [["all", "All rows"], ["match", "Matching a value"], ["range", "In a range"]], initialMode, updateFields);
  const indexSelect = createSelect("index", indexes.map((index) => [index.name, index.columns.join(", ")]), parameters.get("index"), updateFields);
  const fields = createGroup("toolbar");
  let inputs;

  function updateFields() {
    const columns = indexes[indexSelect.selectedIndex]?.columns ?? [];
    const createInputs = (name) => columns.map((_, index) => createElement("input", {
      name, size: 12, value: initialValues[name][index], required: index === 0 && modeSelect.value === "match", placeholder: index > 0 && "any",
    }));
    const createFields = (name, suffix) => inputs[name].map((input, index) => createField(`${columns[index]} ${suffix}`, input));
    inputs = { from: createInputs("from"), to: createInputs("to") };
    initialValues = { from: [], to: [] };
    setChildren(fields, modeSelect.value !== "all" && createField("Search by", indexSelect),
      modeSelect.value === "match" && createFields("from", "is"),
      modeSelect.value === "range" && [createFields("from", "from"), createFields("to", "up to")]);
  }
  function listParameters() {
    if (modeSelect.value === "all") {
      return [];
    }
    const from = readBound(inputs.from);
    const to = modeSelect.value === "match" ? from : readBound(inputs.to);
    return [["index", indexSelect.value], ...from.map((value) => ["from", value]), ...to.map((value) => ["to", value])];
  }
  updateFields();
  return { elements: [createField("Rows", modeSelect), fields], listParameters };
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
    listParameters: () => [["table", tableSelect.value], ...state.listParameters(), ...range.listParameters()],
  };
}
