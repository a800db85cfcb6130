package protocol

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/export"
)

// Transfer is one step of a backup, a restore or an upgrade, which one gateway carries out for itself. Each step is
// short and can be repeated, so it passes through any gateway or proxy. It is answered with Response.Transfer.
//
//	export:  TransferCapture or TransferConvert, until it is done; TransferRead...; TransferReadPayloads...
//	import:  TransferWrite...; TransferImport, until it is done; TransferWritePayloads and TransferListLacked...
//
// The steps with one ID form a session, which ends with TransferClose or after a time without a step.
type Transfer struct {
	Gateway string         `cbor:"1,keyasint"`
	Action  TransferAction `cbor:"2,keyasint"`
	// ID is random and not 0. It is also the charter.Import.ID of an import.
	ID     uint64 `cbor:"3,keyasint,omitempty"`
	Offset uint64 `cbor:"4,keyasint,omitempty"`
	Data   []byte `cbor:"5,keyasint,omitempty"`
	// Payloads are the ones to read, of the first only the bytes from Offset on.
	Payloads   []export.PayloadReference `cbor:"6,keyasint,omitempty"`
	Parts      []export.PayloadPart      `cbor:"7,keyasint,omitempty"`
	Settings   TransferSettings          `cbor:"8,keyasint,omitzero"`
	AuditAfter audit.Position            `cbor:"9,keyasint,omitzero"`
}

// TransferAction is the kind of a step.
type TransferAction uint8

// The actions.
const (
	// TransferDescribe needs no session. It answers with Voter.
	TransferDescribe TransferAction = iota + 1
	// TransferCapture has the leader export its state to a file. TransferConvert has a voter export its log of an
	// earlier release. Both answer with IsRunning, or else with the file's Size, which is 0 if there is no such log.
	TransferCapture
	TransferConvert
	// TransferRead answers with the Data of that file at Offset.
	TransferRead
	// TransferReadPayloads answers with the Parts of a prefix of Payloads. There are none if the gateway lacks the first.
	TransferReadPayloads
	// TransferWrite puts Data at Offset of the export to import.
	TransferWrite
	// TransferImport turns that export into a log. It answers with IsRunning until that is durable.
	TransferImport
	// TransferWritePayloads stores Parts.
	TransferWritePayloads
	// TransferListLacked examines the payloads that the import needs, from the one with index Offset on. It answers with
	// Lacked and NextOffset once the others are durable. NextOffset is 0 after the last, and a charter may then name the import.
	TransferListLacked
	// TransferKeepAlive has no other effect than any step.
	TransferKeepAlive
	TransferClose
	// TransferReadAudit needs no session. It answers with the AuditPage that the voter has after AuditAfter.
	TransferReadAudit
)

// MaxTransferBytes bounds the data of one step, and so the time for which it occupies a gateway's core and links.
const MaxTransferBytes = export.MaxPartBytes

// TransferSettings has the configuration on which all voters must agree.
type TransferSettings struct {
	// RobotClasses and History become the settings of a converted ledger that has none.
	RobotClasses []string      `cbor:"1,keyasint,omitempty"`
	History      time.Duration `cbor:"2,keyasint,omitempty"`
	// MessageCacheBytes decides which messages an import archives.
	MessageCacheBytes uint64 `cbor:"3,keyasint,omitempty"`
}

// TransferResult answers a Transfer.
type TransferResult struct {
	Voter     *TransferVoter `cbor:"1,keyasint,omitempty"`
	IsRunning bool           `cbor:"2,keyasint,omitempty"`
	Size      uint64         `cbor:"3,keyasint,omitempty"`
	// Warnings has the converter's output.
	Warnings   string                    `cbor:"4,keyasint,omitempty"`
	Data       []byte                    `cbor:"5,keyasint,omitempty"`
	Parts      []export.PayloadPart      `cbor:"6,keyasint,omitempty"`
	Lacked     []export.PayloadReference `cbor:"7,keyasint,omitempty"`
	NextOffset uint64                    `cbor:"8,keyasint,omitempty"`
	AuditPage  *audit.Page               `cbor:"9,keyasint,omitempty"`
}

// TransferVoter describes a gateway's part in one site's ledger.
type TransferVoter struct {
	Report   charter.Report   `cbor:"1,keyasint"`
	Settings TransferSettings `cbor:"2,keyasint"`
	// ConverterProblem says why the gateway cannot convert its log of an earlier release, or is empty.
	ConverterProblem string `cbor:"3,keyasint,omitempty"`
	// RosterVersion is that of the newest roster of the site that the gateway knows.
	RosterVersion uint64 `cbor:"4,keyasint"`
}
