import { downloadFile, hasScope } from "./api.js";
import {
  createCard, createElement, createField, createForm, createGroup, createHint, createNotice, createSubmitButton, createTitle,
  formatRoute, openPage,
} from "./dom.js";
import { countersignatureNote } from "./format.js";
import { createRemovalNotice } from "./removals.js";
import { createSelector, fetchTables, findTable } from "./selector.js";
import { formatTimestamp } from "./time.js";

const maxFileNameSubjectLength = 80;

/** Returns a name with the table, the bounds and the time of the download. It appears in a shell command, so it has no special characters. */
function buildFileName(parameters) {
  const subject = [...new Set(parameters.filter(([name]) => ["table", "from", "to"].includes(name)).map(([, value]) => value))].join("-");
  const time = formatTimestamp(Date.now() * 1000).slice(0, 19).replace(/[-:]/g, "");
  return `${`dispute-${subject.slice(0, maxFileNameSubjectLength)}-${time}`.replace(/\W+/g, "-")}.html`;
}

/** summary is the verifier's account of its own check of the bundle. */
function createDownloadNotice(fileName, { claim, warnings, is_incomplete: isIncomplete }) {
  const option = isIncomplete ? " --require-complete=false" : "";
  return createNotice(isIncomplete || warnings.length > 0 ? "warning" : "success",
    isIncomplete && createElement("p", {}, createElement("b", {}, "This bundle has a gap, so the usual check rejects it."),
      " Follow the remedy below, or download it without the later changes. The command below accepts the gap."),
    warnings.map((warning) => createElement("p", {}, warning)),
    createElement("p", {}, `Downloaded ${fileName}. It states: `, claim),
    createElement("p", {}, "Open it to read the report. An arbitrator checks it with ",
      createElement("code", {}, `vinterdb-verify --genesis genesis.json${option} ${fileName}`)));
}

export async function renderDisputes(parameters, _signal, session) {
  const list = await fetchTables(parameters);
  const selector = createSelector(list, parameters, { allowsScan: false });
  const changesCheckbox = createElement("input", { name: "changes", type: "checkbox", checked: parameters.get("changes") !== "0" });
  // A link never sets this, so nobody discloses by following one.
  const discloseCheckbox = createElement("input", { name: "disclose", type: "checkbox" });

  async function downloadBundle() {
    const fileName = buildFileName(selector.listParameters());
    const options = [changesCheckbox, discloseCheckbox].filter(({ checked }) => checked).map(({ name }) => [name, "1"]);
    const selection = new URLSearchParams([...selector.listParameters(), ...options]);
    if (list.is_implicit_height && !selection.has("height") && !selection.has("time")) {
      selection.set("height", list.height);
    }
    const headers = await downloadFile(fileName, "api/bundle", selection);
    return createDownloadNotice(fileName, JSON.parse(decodeURIComponent(headers.get("Vinterdb-Bundle-Summary"))));
  }

  function updateAddress(event) {
    let current;
    try {
      current = [...selector.listParameters(), ["changes", changesCheckbox.checked ? "1" : "0"]];
    } catch {
      return; // The time is incomplete. Submitting the form reports that.
    }
    if (event.target === selector.tableSelect && (list.is_implicit_height || !findTable(list, selector.tableSelect.value))) {
      openPage("disputes", current);
    } else {
      history.replaceState(null, "", formatRoute("disputes", current));
    }
  }

  const form = createForm(downloadBundle,
    createCard("1. Which rows are disputed?",
      createGroup("toolbar", createField("Table", selector.tableSelect), selector.rangeControls),
      createHint("The proof also shows that no other row matched. If none matched, it proves that.")),
    createCard("2. At what moment?", createGroup("toolbar", selector.stateControls)),
    createCard("3. Download the bundle",
      createElement("label", { class: "checkbox" }, changesCheckbox, "Also prove who changed these rows afterwards (up to 100 rows)"),
      hasScope(session, "disclose") && createElement("label", { class: "checkbox" }, discloseCheckbox,
        "Disclose the confidential values of these rows and their listed changes to anyone who gets the file"),
      createGroup("toolbar", createSubmitButton("Download bundle")),
      createHint("The bundle is a readable report with its proofs embedded. Any edit to the file makes its verification fail. ", countersignatureNote)));
  form.addEventListener("change", updateAddress);
  return [
    createTitle("Disputes", "Prove what the database contained at a given moment, in one file that anyone can read and check offline."),
    list.error && createNotice("error", list.error.message),
    createRemovalNotice(list.removal, list.height),
    form,
  ];
}
