// The page for one record's history.
import {byId, h, show} from "./dom.js";
import {back, banner, command, quoted, section} from "./story.js";
import {bytes, count, date, pathOf} from "./words.js";

const condition = w => w.if_revision === undefined ? "" : w.if_revision !== "0" ? ` if at ${w.if_revision}` : " if absent";

const row = w => h("tr", {},
  h("td", {}, h("code", {}, w.revision)), h("td", {}, date(w.time)),
  h("td", {}, h("b", {}, w.writer), h("span", {class: "dim"}, ` of ${w.firm}`)),
  h("td", {}, h("span", {class: w.op === "delete" ? "badge exposed" : "badge"}, w.op), condition(w)),
  h("td", {}, w.value_sha256 && [h("code", {title: w.value_sha256}, w.value_sha256.slice(0, 16)), h("span", {class: "dim"}, ` · ${bytes(w.value_bytes)}`)]));

function summary(versions, from) {
  if (from) return ["trusted", "Earlier versions, newest first."];
  if (!versions.length) return ["unreachable", "It has never been written."];
  const last = versions[0], deed = last.op === "delete" ? "Deleted" : "Last written";
  return [last.op === "delete" ? "suspected" : "trusted", `${deed} by ${last.writer} of firm ${last.firm}, at ${date(last.time)} by its own clock.`];
}

// showRecord shows a page of a key's versions, or why there is none. The key is a string of bytes.
export function showRecord(key, from, page) {
  const title = ["The history of ", h("code", {class: "key", dir: "ltr"}, quoted(btoa(key)))], path = pathOf(key);
  if (page.error) {
    show(byId("record"), back(), banner("unreachable", title, page.error));
    return;
  }
  const {versions, next} = page, [mood, text] = summary(versions, from);
  show(byId("record"), back(), banner(mood, title, text),
    versions.length > 0 && section(count(versions.length, "version"), h("div", {class: "card versions"},
      h("table", {}, h("thead", {}, h("tr", {}, ["Revision", "Writer’s clock", "Writer", "Write", "Salted digest of the value"].map(name => h("th", {}, name)))),
        h("tbody", {}, versions.map(row))),
      h("p", {class: "empty"}, next ? h("a", {href: `#history/${path}/${next}`}, "Earlier versions") : "The last row is the first version that the key had."))),
    section("Check it yourself", h("div", {class: "card prose"},
      h("p", {class: "downloads"},
        h("a", {class: "button primary", href: `v1/history/${path}`, download: "record.history"}, "Download the signed history"),
        h("a", {class: "button", href: "v1/charter", download: "charter.json"}, "Download the charter")),
      command("ledgerwatch-verify --charter charter.json record.history"),
      h("p", {class: "dim"}, "Three firms sign for the file, and it can be checked for ever."))));
}
