// The list of a site's recent messages.
import { Poll } from "./api.js";
import { createElement, createLink, formatAge, getElement, outcomeClasses, patchChildren, setChildren, setText } from "./dom.js";

const pollIntervalMillis = 1500;
const pageSize = 50;

export function followMessages(filter, selectedID, signal) {
  const { site, sender, pending: isPendingOnly } = filter;
  const query = new URLSearchParams({ limit: pageSize, ...(sender ? { sender } : { site }), ...(isPendingOnly && { outcome: "pending" }) });
  const list = getElement("messages");
  let shown = [];
  setText("message-scope", sender || site);
  list.classList.add("stale");
  if (list.dataset.query !== String(query)) {
    list.dataset.query = query;
    setChildren("messages", []);
  }
  const poll = new Poll(`messages?${query}`, pollIntervalMillis, signal, () => {
    const latest = poll.value?.messages ?? [];
    // Rows must not move under the pointer or the focus.
    const isHeld = shown.length > 0 && list.matches(":hover, :has(:focus-visible)");
    shown = isHeld ? shown.map((status) => latest.find(({ id }) => id === status.id) ?? status) : latest;
    setText("messages-held", isHeld ? "Paused while the pointer or the focus is in the list." : "");
    list.classList.toggle("stale", !poll.isFresh());
    const emptyNote = sender ? `No messages from the sender ${sender}.` : `No messages from senders of ${site}. A message from another site is listed under that site.`;
    setText("messages-note", poll.error || (shown.length > 0 ? "" : emptyNote));
    patchChildren(list, shown.map((status) => createRow(filter, status, status.id === selectedID)));
  });
}

function createRow(filter, status, isSelected) {
  const title = [status.sender, status.subject].filter(Boolean).join(" · ");
  const details = [`#${status.sequence}`, status.priority, formatAge(status.accepted_at), status.superseded && "superseded", status.failed_results > 0 && `${status.failed_results} failed`];
  return createLink({ ...filter, message: status.id }, isSelected, {},
    createElement("span", {}, title),
    createElement("span", { className: outcomeClasses[status.outcome] }, status.outcome),
    createElement("small", {}, details.filter(Boolean).join(" · ")),
    createElement("small", {}, `${status.required.delivered} of ${status.required.total}`));
}
