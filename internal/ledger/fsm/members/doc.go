// Package members has what changes too often to be in the roster, for each member of the ledger's own site: the lock of its
// key, its position, its permit, its immobilization or parking, and the indexes with which tickets order calls. It knows no message.
//
// The rules for one lock are in package keylock, and those for one position in package position.
//
// Invariants:
//
//   - States has one element for each member of the own roster. Its slices and pointers are replaced, never modified.
//   - The indexes by zone follow from the positions, and only setPosition changes either.
//   - A robot without a valid position counts as being in every zone.
//   - Each deadline counts from a ticket or a stamp, and ends with a gap in ledger time. An immobilization also ends with the
//     robot's next change of zone, and with each change of its lock.
package members
