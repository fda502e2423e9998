// Shows changes of rows and tables, for the timeline and the transaction page.
import { createBadge, createElement, createGroup, createValue } from "./dom.js";

const operationBadges = {
  insert: ["success", "Inserted"], update: ["info", "Updated"], delete: ["error", "Deleted"], copy: ["info", "Copied"],
  create_table: ["warning", "Table created"], alter_table: ["warning", "Table altered"], rename_table: ["warning", "Table renamed"],
  replace_table: ["warning", "Table emptied or rewritten"], drop_table: ["error", "Table dropped"],
};

/** Marks a row, or a change of one, that stems from an import, to which the table's rules did not apply. */
export const createImportBadge = (rowOrChange) => rowOrChange.is_imported && createBadge("warning", "Imported");

export const createOperationBadge = (change) => [createBadge(...operationBadges[change.operation]), createImportBadge(change)];

export function createChangeContent({ operation, cells, details }) {
  if (details) {
    return createElement("ul", {}, details.map((detail) => createElement("li", {}, detail)));
  }
  function createCell(cell) {
    if (operation === "delete") {
      return createElement("del", {}, createValue(cell.old));
    }
    if (["update", "copy"].includes(operation) && cell.is_changed) {
      return [createElement("del", {}, createValue(cell.old)), createElement("ins", {}, createValue(cell.new))];
    }
    return createValue(cell.new);
  }
  return createGroup("cells", cells.map((cell) => createGroup("", createGroup("muted", cell.column), createCell(cell))));
}
