// The page builds elements only with these functions, which insert strings as text.
import { getGatewayTime } from "./clock.js";

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

// lastLink is the link that had the focus last, until the user points at anything or moves to another control.
let lastLink = null;

function recordFocus() {
  const { href, tabIndex, parentElement } = document.activeElement;
  if (href) lastLink = { href, container: parentElement.closest("[id]") };
  else if (tabIndex >= 0) lastLink = null;
}
addEventListener("focusin", recordFocus);
addEventListener("pointerdown", () => (lastLink = null));

// keepFocus runs update. If nothing then has the focus, it returns to the link of container that had it, even after an absence of that link.
function keepFocus(container, update) {
  recordFocus();
  update();
  if (document.activeElement !== document.body || lastLink?.container !== container) return;
  [...container.querySelectorAll("a")].find(({ href }) => href === lastLink.href)?.focus({ preventScroll: true });
}

// setChildren keeps each child that has not changed, and with it a text selection and a tooltip.
export function setChildren(id, children) {
  const parent = getElement(id);
  keepFocus(parent, () => {
    children.forEach((child, index) => {
      const existing = parent.children[index];
      if (!existing) parent.append(child);
      else if (!existing.isEqualNode(child)) existing.replaceWith(child);
    });
    while (parent.children.length > children.length) parent.lastElementChild.remove();
  });
}

// patchChildren also keeps each changed element whose attributes are equal, and with it a scroll position and a click in progress.
export function patchChildren(parent, children) {
  keepFocus(parent, () => patchNodes(parent, children));
}

function patchNodes(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(child);
    else if (existing.cloneNode().isEqualNode(child.cloneNode())) patchNodes(existing, [...child.childNodes]);
    else existing.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export function createLink(selection, isCurrent, properties, ...children) {
  return createElement("a", { href: `#${new URLSearchParams(selection)}`, ariaCurrent: String(isCurrent), ...properties }, ...children);
}

export const createMemberLink = (site, name) => createLink({ site, member: `${site}/${name}` }, false, {}, name);

// createFacts returns the items of a description list. Each fact is [name, value, className], or false.
export function createFacts(facts) {
  return facts.filter(Boolean).map(([name, value, className = ""]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", { className }, value)));
}

// createRow takes each cell as [label, content]. A narrow screen has no table header, and shows the label instead.
export function createRow(className, cells) {
  return createElement("tr", { className }, ...cells.map(([label, content]) => {
    const cell = createElement("td", {}, content);
    if (label) cell.dataset.label = label;
    return cell;
  }));
}

export const formatNumber = (number) => number.toLocaleString("en");

export function formatBytes(byteCount) {
  if (byteCount < 1024) return `${byteCount} B`;
  return byteCount < 2 ** 20 ? `${(byteCount / 1024).toFixed(1)} KiB` : `${(byteCount / 2 ** 20).toFixed(2)} MiB`;
}

export function formatAge(time) {
  const seconds = Math.max(0, Math.round((getGatewayTime() - Date.parse(time)) / 1000));
  if (seconds < 120) return `${seconds} s ago`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min ago`;
  return `${Math.round(seconds / 3600)} h ago`;
}

export const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

export const outcomeClasses = { pending: "warning", failed: "bad", complete: "" };
