// Shows tables that were dropped, renamed, emptied or rewritten, with links to their last rows.
import { createOperationBadge } from "./changes.js";
import { createCard, createLink, createNotice, createTable } from "./dom.js";
import { formatTimestamp } from "./time.js";

const verbs = { drop_table: "dropped", rename_table: "renamed", replace_table: "emptied or rewrote" };

export const areEqualNames = (left, right) => left.toLowerCase() === right?.toLowerCase();
export const findRemoval = (list, name) => list.removals.find(({ table }) => areEqualNames(table, name));
const createRowsLink = ({ table, height }) => createLink("Rows before that", "tables", { table, height: height - 1 });

/** removal may be undefined. height is that of the displayed state. */
export function createRemovalNotice(removal, height) {
  return removal && createNotice("info",
    `${removal.party ?? "A party"} ${verbs[removal.operation]} ${removal.table}`, removal.new_name && ` to ${removal.new_name}`,
    removal.time && ` at ${formatTimestamp(removal.time)}`, ". ",
    height < removal.height ? "The last moment before that is selected." : createRowsLink(removal));
}

export function createRemovalList(removals) {
  return removals.length > 0 && createCard("Dropped, renamed and emptied tables",
    createTable(["Table", "Change", "Party", "Time", "Transaction", ""], removals.map((removal) => [
      removal.table, [createOperationBadge(removal), removal.new_name && `to ${removal.new_name}`], removal.party, removal.time && formatTimestamp(removal.time),
      createLink(String(removal.position), "transaction", { position: removal.position }), createRowsLink(removal),
    ]), "stacked"));
}
