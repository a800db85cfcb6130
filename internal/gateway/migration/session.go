// Package migration moves a site's ledger between an export and its voters: out of a running site, out of the logs of
// an earlier release, and into the log with which a later history begins. It drives the steps of protocol.Transfer from
// the operator's machine, and begins no history itself, so an interruption at any step changes nothing.
package migration

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const (
	// pollInterval is the pause between two questions about a job.
	pollInterval = 50 * time.Millisecond
	// keepAliveStepCount is the number of steps after which each gateway of the session gets one.
	keepAliveStepCount = 32
)

// Session is one backup, restore or upgrade. It is not safe for concurrent use.
type Session struct {
	Site string
	// ID is random and not 0.
	ID uint64
	// SendStep carries out a step, and repeats it after a transient failure.
	SendStep func(*protocol.Transfer) (*protocol.TransferResult, error)
	// IsConcurrent permits concurrent calls of SendStep. A simulation must leave it off.
	IsConcurrent bool
	Sleep        func(time.Duration)
	// Report gets a sentence for the operator at each stage.
	Report func(format string, arguments ...any)

	// mutex guards the following fields during sendToAll.
	mutex sync.Mutex
	// gateways has those that have answered a step of the session.
	gateways  []string
	stepCount int
}

func (s *Session) sendStep(gateway string, step protocol.Transfer) (*protocol.TransferResult, error) {
	s.mutex.Lock()
	if s.stepCount++; s.stepCount%keepAliveStepCount == 0 {
		s.notifyGateways(protocol.TransferKeepAlive)
	}
	s.mutex.Unlock()
	step.Gateway, step.ID = gateway, s.ID
	result, err := s.SendStep(&step)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && step.Action != protocol.TransferDescribe && step.Action != protocol.TransferReadAudit && !slices.Contains(s.gateways, gateway) {
		s.gateways = append(s.gateways, gateway)
	}
	return result, err
}

// notifyGateways forgets a gateway that fails. If the session needs it, the next step that does so reports that.
func (s *Session) notifyGateways(action protocol.TransferAction) {
	s.gateways = slices.DeleteFunc(s.gateways, func(gateway string) bool {
		_, err := s.SendStep(&protocol.Transfer{Gateway: gateway, Action: action, ID: s.ID})
		return err != nil
	})
}

// Close has the gateways delete what no charter has adopted. Without it they do so after a timeout.
func (s *Session) Close() {
	s.notifyGateways(protocol.TransferClose)
	s.gateways = nil
}

// runJobs starts the job of step on each of gateways, and returns their results once all have finished.
func (s *Session) runJobs(gateways []string, step protocol.Transfer) (map[string]*protocol.TransferResult, error) {
	results := map[string]*protocol.TransferResult{}
	for ; ; s.Sleep(pollInterval) {
		for _, gateway := range gateways {
			if results[gateway] != nil {
				continue
			}
			result, err := s.sendStep(gateway, step)
			if err != nil {
				return nil, err
			}
			if !result.IsRunning {
				results[gateway] = result
			}
		}
		if len(results) == len(gateways) {
			return results, nil
		}
	}
}

func (s *Session) describeVoter(name string) (*protocol.TransferVoter, error) {
	result, err := s.sendStep(name, protocol.Transfer{Action: protocol.TransferDescribe})
	if err != nil {
		return nil, err
	} else if result.Voter == nil {
		return nil, fmt.Errorf("gateway %s has answered without a description", name)
	}
	return result.Voter, nil
}

// combineSettings returns every robot class, the longest history and the smallest cache of voters.
func combineSettings(voters map[string]*protocol.TransferVoter) (combined protocol.TransferSettings) {
	for _, voter := range voters {
		own := &voter.Settings
		combined.RobotClasses = append(combined.RobotClasses, own.RobotClasses...)
		combined.History = max(combined.History, own.History)
		combined.MessageCacheBytes = min(cmp.Or(combined.MessageCacheBytes, own.MessageCacheBytes), own.MessageCacheBytes)
	}
	combined.RobotClasses = slices.Compact(slices.Sorted(slices.Values(combined.RobotClasses)))
	return combined
}

// exportReader reads the file that a job of the session has written on a gateway.
type exportReader struct {
	session *Session
	gateway string
	offset  uint64
	unread  []byte
}

func (r *exportReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		result, err := r.session.sendStep(r.gateway, protocol.Transfer{Action: protocol.TransferRead, Offset: r.offset})
		if err != nil {
			return 0, err
		} else if len(result.Data) == 0 {
			return 0, io.EOF
		}
		r.unread, r.offset = result.Data, r.offset+uint64(len(result.Data))
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// exportUploader writes a file to each of voters.
type exportUploader struct {
	session *Session
	voters  []string
	offset  uint64
}

func (u *exportUploader) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, protocol.MaxTransferBytes) {
		if err := u.session.sendToAll(u.voters, protocol.Transfer{Action: protocol.TransferWrite, Offset: u.offset, Data: part}); err != nil {
			return 0, err
		}
		u.offset += uint64(len(part))
	}
	return len(data), nil
}

// sendToAll returns the error of the first of gateways that fails.
func (s *Session) sendToAll(gateways []string, step protocol.Transfer) error {
	errs := make([]error, len(gateways))
	var steps sync.WaitGroup
	for i, gateway := range gateways {
		if s.IsConcurrent {
			steps.Go(func() { _, errs[i] = s.sendStep(gateway, step) })
		} else if _, err := s.sendStep(gateway, step); err != nil {
			return err
		}
	}
	steps.Wait()
	return cmp.Or(errs...)
}

// ErrDataLoss is wrapped by the error of a step that only an operator's consent to a loss can pass.
var ErrDataLoss = errors.New("that can lose accepted messages and closures")
