// Package voterrecord stores which log and which history a voter has, in its charter file, and names the files of a replica.
//
// The transitions of a [Record] are pure. The file is replaced atomically, and a log is deleted only after a durable record has dropped it.
package voterrecord
