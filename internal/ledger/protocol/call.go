package protocol

// Call is a request in progress.
type Call struct {
	// Respond is nil once the call has ended or is cancelled.
	Respond func(*Response)
	// Release, if set, unregisters a watch.
	Release func()
}

// IsActive is false once the call has ended or is cancelled.
func (c *Call) IsActive() bool { return c.Respond != nil }

// SendResponse ends the call unless response has More. It does nothing if the call has ended.
func (c *Call) SendResponse(response *Response) {
	respond := c.Respond
	if !response.More {
		c.CancelCall()
	}
	if respond != nil {
		respond(response)
	}
}

// SendError ends the call with err.
func (c *Call) SendError(err *Error) { c.SendResponse(&Response{Err: err}) }

// CancelCall ends the call without a response.
func (c *Call) CancelCall() {
	release := c.Release
	c.Respond, c.Release = nil, nil
	if release != nil {
		release()
	}
}
