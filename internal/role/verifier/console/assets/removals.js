// Shows tables that were dropped, renamed, emptied or rewritten, with links to their last rows.
import { createOperationBadge, lastVoterNote } from "./changes.js";
import { createCard, createHint, createLink, createNotice, createTable } from "./dom.js";
import { formatTimestamp } from "./time.js";

const verbs = { drop_table: "dropped", rename_table: "renamed", replace_table: "emptied" };

export const areEqualNames = (left, right) => left.toLowerCase() === right?.toLowerCase();
export const findRemoval = (list, name) => list.removals.find(({ table }) => areEqualNames(table, name));
const createRowsLink = ({ table, height }) => createLink("Rows before that", "tables", { table, height: height - 1 });

/** removal may be undefined. height is that of the displayed state. */
export function createRemovalNotice(removal, height) {
  return removal && createNotice("info",
    removal.is_rewrite ? `A schema change converted the rows of ${removal.table}` : `${removal.party ?? "A party"} ${verbs[removal.operation]} ${removal.table}`,
    removal.new_name && ` to ${removal.new_name}`, removal.time && ` at ${formatTimestamp(removal.time)}`, ". ",
    !removal.is_rewrite && [lastVoterNote, " "],
    height < removal.height ? "This page uses the last moment before that." : createRowsLink(removal));
}

export function createRemovalList(removals) {
  return removals.length > 0 && createCard("Dropped, renamed, emptied and rewritten tables", createHint(lastVoterNote),
    createTable(["Table", "Change", "Party", "Time", "Transaction", ""], removals.map((removal) => [
      removal.table, [createOperationBadge(removal), removal.new_name && `to ${removal.new_name}`], removal.party, removal.time && formatTimestamp(removal.time),
      createLink(String(removal.position), "transaction", { position: removal.position }), createRowsLink(removal),
    ]), "stacked"));
}
