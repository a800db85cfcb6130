package client

import (
	"context"
	"net/http"
	"time"
)

// transferStepDuration is how long a healthy gateway may need for a TransferStep, which can wait for a disk and a WAN.
const transferStepDuration = 2 * time.Second

// TransferStep is one step of `kernwick sites backup`, `upgrade` or `recover --from`, or its result.
// The encoding of Data belongs to one release, so other programs run those commands instead.
type TransferStep struct {
	Data []byte `json:"data"`
}

// RunTransferStep sends step through any gateway, and repeats it after a transient failure.
func (c *Client) RunTransferStep(ctx context.Context, site string, step TransferStep) (*TransferStep, error) {
	request := newJSONRequest(http.MethodPost, step, "sites", site, "transfer")
	request.isRepeatable, request.duration = true, transferStepDuration
	// No step changes the site, so its outcome does not matter after a failure.
	body, _, err := c.fetchBody(ctx, request)
	return decodeBody[TransferStep](body, err)
}
