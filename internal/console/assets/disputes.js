import { downloadFile } from "./api.js";
import {
  createCard, createElement, createField, createForm, createGroup, createHint, createNotice, createStaleNotice, createSubmitButton, createTitle,
} from "./dom.js";
import { countersignatureNote } from "./format.js";
import { createSelector, fetchTables } from "./selector.js";

export async function renderDisputes(parameters) {
  const list = await fetchTables(parameters);
  const selector = createSelector(list.tables, parameters);
  const changesCheckbox = createElement("input", { name: "changes", type: "checkbox", checked: true });

  async function downloadBundle() {
    // The name appears in a shell command below, so it has no special characters.
    const fileName = `dispute-${selector.tableSelect.value.replace(/\W+/g, "-")}.html`;
    await downloadFile(fileName, "api/bundle", [...selector.listParameters(), ...(changesCheckbox.checked ? [["changes", "1"]] : [])]);
    const warnings = selector.listTruncatedColumns().map(({ name, length }) =>
      `The index holds only the first ${length} characters of ${name}, so the bundle has every row that matches in those. `);
    return createNotice(warnings.length > 0 ? "warning" : "success", warnings, `Downloaded ${fileName}. Open it to read the report. An arbitrator checks it with `,
      createElement("code", {}, `vinterdb-audit --genesis genesis.json verify ${fileName}`));
  }

  return [
    createTitle("Disputes", "Prove what the database contained at a given moment, in one file that anyone can read and check offline."),
    createStaleNotice(list.stale),
    list.error && createNotice("error", list.error.message),
    createForm(downloadBundle,
      createCard("1. Which rows are disputed?",
        createGroup("toolbar", createField("Table", selector.tableSelect), selector.rangeControls),
        createHint("The proof also shows that no other row matched. If none matched, it proves that.")),
      createCard("2. At what moment?", createGroup("toolbar", selector.stateControls)),
      createCard("3. Download the bundle",
        createElement("label", { class: "checkbox" }, changesCheckbox, "Also prove who changed these rows afterwards (up to 100 rows)"),
        createGroup("toolbar", createSubmitButton("Download bundle")),
        createHint("The bundle is a readable report with its proofs embedded. Any edit to the file makes its verification fail. ", countersignatureNote))),
  ];
}
