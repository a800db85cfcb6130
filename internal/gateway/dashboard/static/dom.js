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

// setChildren keeps each child that has not changed, and with it a text selection and a tooltip. The focus follows its link.
export function setChildren(id, children) {
  const parent = getElement(id);
  const focusedLink = document.activeElement?.parentElement === parent && document.activeElement.href;
  children.forEach((child, index) => {
    const existing = parent.children[index];
    if (!existing) parent.append(child);
    else if (!existing.isEqualNode(child)) existing.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
  if (focusedLink) [...parent.children].find(({ href }) => href === focusedLink)?.focus({ preventScroll: true });
}

// patchChildren is setChildren for elements with scrolling lists: it also keeps each changed element whose attributes are equal.
export function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(child);
    else if (existing.cloneNode().isEqualNode(child.cloneNode())) patchChildren(existing, [...child.childNodes]);
    else existing.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export function createLink(selection, isCurrent, properties, ...children) {
  return createElement("a", { href: `#${new URLSearchParams(selection)}`, ariaCurrent: String(isCurrent), ...properties }, ...children);
}

export function formatAge(time) {
  const seconds = Math.max(0, Math.round((getGatewayTime() - Date.parse(time)) / 1000));
  if (seconds < 120) return `${seconds} s ago`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min ago`;
  return `${Math.round(seconds / 3600)} h ago`;
}

export const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

export const outcomeClasses = { pending: "warning", failed: "bad", complete: "" };
