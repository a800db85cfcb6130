// Package report turns the checker's results into the lab's report, and decides a run by the scenario's limits.
package report

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
)

// Milliseconds is a latency. JSON has no infinity, and readers mistake null for
// zero, so a miss is the number Infinite.
type Milliseconds float64

// Infinite is the latency of a rejected, unanswered or unconfirmed message. It is about 11 days.
const Infinite Milliseconds = 999_999_999

// ToMilliseconds converts a duration, which may be checker.Never.
func ToMilliseconds(duration time.Duration) Milliseconds {
	if duration == checker.Never {
		return Infinite
	}
	return Milliseconds(duration.Microseconds()) / 1000
}

func (m Milliseconds) String() string { return strconv.FormatFloat(float64(m), 'f', -1, 64) }

// Report is the result of one run. docs/internals/lab.md defines the fields.
type Report struct {
	Passed bool `json:"passed"`
	// Failures names each limit of the scenario that was missed, and each error of the lab.
	Failures []string `json:"failures"`
	Seed     uint64   `json:"seed"`

	Violations       int                  `json:"violations"`
	ViolationDetails []string             `json:"violation_details"`
	ViolationsByRule map[checker.Rule]int `json:"violations_by_rule,omitempty"`

	Latencies
	ZoneLatencies

	Deliveries             int     `json:"deliveries"`
	DeliveriesPerSecond    float64 `json:"deliveries_per_s"`
	DeliveriesPerCPUSecond float64 `json:"deliveries_per_cpu_s"`
	CPUSeconds             float64 `json:"cpu_s"`
	MachineCPUSeconds      float64 `json:"machine_cpu_s"`
	EmulatorCPUSeconds     float64 `json:"emulator_cpu_s"`
	EmulatorCPUShare       float64 `json:"emulator_cpu_share"`

	CostPerDelivery *Cost `json:"cost_per_delivery,omitempty"`

	RobotAmplification        float64           `json:"robot_amplification"`
	Amplification             float64           `json:"amplification"`
	WANAmplification          float64           `json:"wan_amplification"`
	RobotPayloadBytes         uint64            `json:"robot_payload_bytes"`
	WANPayloadBytes           uint64            `json:"wan_payload_bytes"`
	MaxReceiptFramesPerSecond uint64            `json:"max_receipt_frames_per_s"`
	MaxRSSBytes               map[string]uint64 `json:"max_rss_bytes"`
	MaxPrivateBytes           map[string]uint64 `json:"max_private_bytes,omitempty"`

	PendingAfterDrain int            `json:"pending_after_drain"`
	Refusals          map[string]int `json:"refusals"`

	NodeCount       int  `json:"node_count"`
	ProcessCount    int  `json:"process_count"`
	MachineCount    int  `json:"machine_count"`
	NodesPerProcess int  `json:"nodes_per_process,omitempty"`
	Disk            Disk `json:"disk"`

	// MaxMachineLoad is the mean CPU load of the busiest machine.
	MaxMachineLoad float64   `json:"max_machine_cpu_load,omitempty"`
	Machines       []Machine `json:"machines,omitempty"`

	Evidence     Evidence             `json:"evidence"`
	Traffic      map[string]Latencies `json:"traffic"`
	Sites        map[string]Site      `json:"sites"`
	SiteGroups   []SiteGroup          `json:"site_groups,omitempty"`
	WorstSamples []WorstSample        `json:"worst_samples"`
	Faults       []Fault              `json:"faults"`
	Series       []Second             `json:"series"`
	// Growth and Resources need a scenario with a trend.
	Growth    []Growth         `json:"growth,omitempty"`
	Resources []ResourceSample `json:"resources,omitempty"`
}

// Machine is the load of one machine from the first publish to the end of the drain. A share is of the time of all its cores.
type Machine struct {
	Index        int `json:"index"`
	CoreCount    int `json:"cores"`
	NodeCount    int `json:"nodes"`
	ProcessCount int `json:"processes"`
	// StartSeconds is how long its nodes took to become ready.
	StartSeconds float64 `json:"start_s"`

	// Load is the share in which the cores were not idle, and Steal the share that the hypervisor withheld.
	Load         float64 `json:"cpu_load"`
	Steal        float64 `json:"cpu_steal"`
	IOWait       float64 `json:"cpu_iowait"`
	LoadPercent  []int   `json:"cpu_load_percent_by_second"`
	StealPercent []int   `json:"cpu_steal_percent_by_second"`

	// BusyCPU includes NodeCPU and DriverCPU. NodeCPU is the sum of GatewayCPU and DeviceCPU, and includes EmulatorCPU.
	BusyCPU     float64 `json:"busy_cpu_s"`
	NodeCPU     float64 `json:"node_cpu_s"`
	GatewayCPU  float64 `json:"gateway_cpu_s"`
	DeviceCPU   float64 `json:"device_cpu_s"`
	EmulatorCPU float64 `json:"emulator_cpu_s"`
	DriverCPU   float64 `json:"driver_cpu_s"`

	// MaxTimerLag and MaxFaultLag are how late the load driver ran a timer, and started or ended a fault.
	MaxTimerLag Milliseconds `json:"max_timer_lag_ms"`
	MaxFaultLag Milliseconds `json:"max_fault_lag_ms"`
	// MaxSyncTime is the longest sync of one block that the lab made beside the nodes.
	MaxSyncTime Milliseconds `json:"max_sync_ms"`
	// Stalls has, by second, the time for which the lab's own timers and syncs were late.
	Stalls []Milliseconds `json:"stall_ms_by_second"`
	// DroppedDatagrams counts those that the kernel dropped because a socket's buffer was full.
	DroppedDatagrams  uint64 `json:"udp_buffer_drops"`
	MinAvailableBytes uint64 `json:"min_available_memory_bytes"`
}

// Disk says what the nodes wrote to.
type Disk string

// The kinds of disk.
const (
	DiskReal      Disk = "real"
	DiskSimulated Disk = "simulated"
)

// Latencies summarizes the samples of all messages, or of one traffic entry or site. A percentile without samples is 0.
type Latencies struct {
	ClosureP50     Milliseconds `json:"closure_p50_ms"`
	ClosureP99     Milliseconds `json:"closure_p99_ms"`
	ClosureP999    Milliseconds `json:"closure_p999_ms"`
	ClosureMax     Milliseconds `json:"closure_max_ms"`
	ClosureSamples int          `json:"closure_samples"`
	CompletionP99  Milliseconds `json:"completion_p99_ms"`
	BroadcastP50   Milliseconds `json:"broadcast_p50_ms"`
	BroadcastP99   Milliseconds `json:"broadcast_p99_ms"`
	AcceptanceP50  Milliseconds `json:"acceptance_p50_ms"`
	AcceptanceP99  Milliseconds `json:"acceptance_p99_ms"`

	// SteadyClosureP99 is ClosureP99 without each device's first checker.SteadyMargin after a fault.
	SteadyClosureP99 Milliseconds `json:"steady_closure_p99_ms"`

	MaxHealthyDelay Milliseconds `json:"max_healthy_delay_ms"`
	MaxBulkDelay    Milliseconds `json:"max_bulk_delay_ms"`

	// MaxRecoveryDelay is the longest time from the end of a device's pause until a closure that it missed was confirmed.
	MaxRecoveryDelay Milliseconds `json:"max_recovery_delay_ms"`
	RecoverySamples  int          `json:"recovery_samples"`

	Publishes int `json:"publishes"`
	// Unaccepted counts the publishes that were rejected or never answered.
	Unaccepted int `json:"unaccepted_publishes"`
	// WithoutHealthyDevice counts the accepted messages that have no sample, because a fault touched each device that counts.
	WithoutHealthyDevice int `json:"messages_without_healthy_device"`
}

// ZoneLatencies summarizes the times from a scheduled closure until its zone was clear, whatever faults its robots had.
type ZoneLatencies struct {
	ClearanceP50     Milliseconds `json:"clearance_p50_ms"`
	ClearanceP99     Milliseconds `json:"clearance_p99_ms"`
	ClearanceMax     Milliseconds `json:"clearance_max_ms"`
	ClearanceSamples int          `json:"clearance_samples"`
	// These omit the closures of a zone that was closed already.
	FirstClearanceP99     Milliseconds `json:"first_clearance_p99_ms"`
	FirstClearanceSamples int          `json:"first_clearance_samples"`
}

// Evidence says how much the checks had to work on.
type Evidence struct {
	Observations      int `json:"observations"`
	Clearances        int `json:"clearance_requests"`
	ClearAnswers      int `json:"clear_answers"`
	Audits            int `json:"disk_audits"`
	AuditedDeliveries int `json:"audited_deliveries"`
	ZoneViews         int `json:"current_zone_states"`
	StoppedRobots     int `json:"uses_of_stop_guarantee"`
}

// WorstSample is one of the slowest messages of a traffic entry.
type WorstSample struct {
	Traffic   string       `json:"traffic"`
	ID        string       `json:"id,omitempty"`
	Rejection string       `json:"rejection,omitempty"`
	Device    string       `json:"device,omitempty"`
	Scheduled Milliseconds `json:"scheduled_ms"`
	// Acceptance and Delay are measured from Scheduled.
	Acceptance Milliseconds `json:"acceptance_ms"`
	Delay      Milliseconds `json:"delay_ms"`
}

// Fault is a fault as it was applied.
type Fault struct {
	Action string       `json:"action"`
	Start  Milliseconds `json:"start_ms"`
	End    Milliseconds `json:"end_ms"`
	// Targets is the names of the nodes or sites, separated by spaces.
	Targets string `json:"targets"`
}

// Second has the latencies of the messages that were scheduled in one second.
type Second struct {
	Second          int          `json:"second"`
	Publishes       int          `json:"publishes"`
	ClosureP50      Milliseconds `json:"closure_p50_ms"`
	ClosureP99      Milliseconds `json:"closure_p99_ms"`
	MaxHealthyDelay Milliseconds `json:"max_healthy_delay_ms"`
}

// Save writes the report to path as JSON.
func (r *Report) Save(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err == nil {
		err = os.WriteFile(path, append(data, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return nil
}
