// Shows row changes, for the timeline and the transaction page.
import { createBadge, createElement, createTable, createValue } from "./dom.js";

const operationBadges = {
  insert: ["success", "Inserted"], update: ["info", "Updated"], delete: ["error", "Deleted"], copy: ["info", "Copied in a schema change"],
};

export const createOperationBadge = (change) => createBadge(...operationBadges[change.operation]);

export function createChangeTable({ operation, cells }) {
  function createCell(cell) {
    if (operation === "delete") {
      return createElement("del", {}, createValue(cell.old));
    }
    if (operation === "update" && cell.is_changed) {
      return [createElement("del", {}, createValue(cell.old)), createElement("ins", {}, createValue(cell.new))];
    }
    return createValue(cell.new);
  }
  return createTable(cells.map((cell) => cell.column), [cells.map(createCell)]);
}
