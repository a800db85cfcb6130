package load

import (
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/application"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/cluster"
)

// ConvertRecord returns a line of an application log in the checker's form.
func ConvertRecord(record *application.Record) checker.Handoff {
	handoff := checker.Handoff{Sender: message.Sender(record.Sender), IsGap: record.Gap}
	if record.Gap {
		handoff.FirstSequence, handoff.LastSequence, handoff.Reason = record.FirstSequence, record.LastSequence, record.Reason
	} else {
		handoff.FirstSequence, handoff.LastSequence = record.Sequence, record.Sequence
		handoff.ID, handoff.Size, handoff.SHA256 = record.ID, record.Size, record.SHA256
	}
	return handoff
}

// ConvertAudit returns the content of a disk in the checker's form, or err.
func ConvertAudit(audit *cluster.Audit, err error) (checker.Audit, error) {
	if err != nil {
		return checker.Audit{}, err
	}
	converted := checker.Audit{Committed: map[message.Sender]uint64{}, Readable: map[string]string{}}
	for sender, ranges := range audit.Committed {
		converted.Committed[sender] = ranges.GetPosition().Sequence
	}
	for _, record := range audit.Records {
		if !record.Gap {
			converted.Readable[record.ID] = record.SHA256
		}
	}
	return converted, nil
}
