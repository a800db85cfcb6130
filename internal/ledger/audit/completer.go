package audit

import "fmt"

// Completer passes on the encoded events of one voter, and takes those that it lacks from the others.
type Completer struct {
	// Voters are the others, and Fetch asks one of them.
	Voters []string
	Fetch  func(voter string, query Query) (*Page, error)
	Write  func(encoded []byte) error
	// HandleGap gets each range that no voter has supplied. One whose Since is 0 begins the log, and may have been pruned.
	HandleGap func(Gap)

	last         Position
	lastTime     Time
	silentVoters []string
}

// AddEvent takes what VisitEncodedEvents has passed on.
func (c *Completer) AddEvent(encoded []byte) error {
	var event Event
	if err := getCodecs().decoding.Unmarshal(encoded, &event); err != nil {
		return fmt.Errorf("decode an audit event: %w", err)
	}
	if err := c.FillThrough(event.getPrevious()); err != nil {
		return err
	}
	c.last, c.lastTime = event.Position, event.Time
	return c.Write(encoded)
}

// FillThrough writes the events after the last one, through end.
func (c *Completer) FillThrough(end Position) error {
	if !end.After(c.last) {
		return nil
	}
	merge := Merge{
		Voters: c.Voters, Unreachable: c.Voters, Head: &end, Fetch: c.Fetch, last: c.last, lastTime: c.lastTime, silentVoters: c.silentVoters,
		HandleEvents: func(events []Event) (err error) {
			for i := 0; i < len(events) && err == nil && !events[i].Position.After(end); i++ {
				c.last, c.lastTime, err = events[i].Position, events[i].Time, c.Write(appendCBOR(nil, &events[i]))
			}
			return err
		},
		HandleGap: func(gap Gap) error {
			c.HandleGap(gap)
			return nil
		},
	}
	err := merge.Run()
	c.silentVoters = merge.silentVoters
	return err
}
