package members

import (
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
)

func importCapabilities(c *export.Capabilities) *identity.Capabilities {
	if c == nil {
		return nil
	}
	return &identity.Capabilities{
		MaxFormat: message.Format(c.MaxFormat), BufferBytes: c.BufferBytes, BytesPerSecond: c.BytesPerSecond,
		DatagramBytes: c.DatagramBytes, ContentTypes: c.ContentTypes, SoftwareVersion: c.SoftwareVersion, MachineID: c.MachineID,
	}
}
