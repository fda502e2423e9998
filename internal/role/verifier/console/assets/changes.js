// Shows changes of rows and tables, for the timeline and the transaction page.
import { fetchJSON } from "./api.js";
import { createBadge, createElement, createGroup } from "./dom.js";
import { createExpander, createValue, isExcerpt } from "./values.js";

const operationBadges = {
  insert: ["success", "Inserted"], update: ["info", "Updated"], delete: ["error", "Deleted"], copy: ["info", "Copied"],
  create_table: ["warning", "Table created"], alter_table: ["warning", "Table altered"], rename_table: ["warning", "Table renamed"],
  replace_table: ["warning", "Table emptied"], drop_table: ["error", "Table dropped"],
};

export const lastVoterNote = "If a quorum of parties voted for the change, only the last voter is named.";

/** Marks a row, or a change of one, that stems from an import, to which the table's rules did not apply. */
export const createImportBadge = (rowOrChange) => rowOrChange.is_imported && createBadge("warning", "Imported");

export const createOperationBadge = (change) =>
  [change.is_rewrite ? createBadge("info", "Table rewritten") : createBadge(...operationBadges[change.operation]), createImportBadge(change)];

/** Returns the parameters with which the Disputes page selects one row. */
export const listKeyParameters = ({ key_values: keyValues }) => keyValues.flatMap((value) => [["from", value], ["to", value]]);

function createCells({ operation, cells }) {
  function createCell(cell) {
    if (operation === "delete") {
      return createElement("del", {}, createValue(cell.old));
    }
    if (["update", "copy"].includes(operation) && cell.is_changed) {
      return [createElement("del", {}, createValue(cell.old, cell.new)), createElement("ins", {}, createValue(cell.new, cell.old)),
        cell.has_omitted_change && createElement("i", { class: "muted" }, "(the omitted ends differ)")];
    }
    return createValue(cell.new);
  }
  return createGroup("cells", cells.map((cell) => createGroup("", createGroup("muted", cell.column), createCell(cell))));
}

/** moment has the height and position of change, and row the parameters of the timeline that contains it. */
export function createChangeContent(change, moment, row) {
  if (change.details) {
    return createElement("ul", {}, change.details.map((detail) => createElement("li", {}, detail)));
  }
  async function loadWholeCells() {
    const { versions } = await fetchJSON("timeline", { ...row, start: `${moment.height}-${moment.position}`, whole: 1 });
    return createCells(versions.find(({ operation }) => operation === change.operation));
  }
  const hasExcerpt = change.cells.some((cell) => isExcerpt(cell.old) || isExcerpt(cell.new));
  return hasExcerpt ? createExpander(createCells(change), "Show whole values", loadWholeCells) : createCells(change);
}
