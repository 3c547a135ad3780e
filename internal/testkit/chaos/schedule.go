package chaos

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
)

// ErrInvalidSchedule matches every error about a schedule's contents.
var ErrInvalidSchedule = errors.New("invalid schedule")

// Kind names a type of fault.
type Kind string

// The fault kinds. Each lasts for Fault.Duration.
const (
	// Kill sends SIGKILL, and restarts the targets at the end.
	Kill Kind = "kill"
	// Stop is Kill with SIGTERM.
	Stop Kind = "stop"
	// SlowCPU lets the targets run for only CPUPercent of the time.
	SlowCPU Kind = "slow_cpu"
	// Pause sends SIGSTOP, and SIGCONT at the end.
	Pause Kind = "pause"
	// Wipe is Kill with an empty data directory at the restart.
	Wipe Kind = "wipe"
	// StaleDisk copies the data directory, and at the end restarts the targets on that copy.
	StaleDisk Kind = "stale_disk"
	// CorruptLog is Kill with one bit of the log inverted.
	CorruptLog Kind = "corrupt_log"
	// Partition drops all frames between the targets and Peers.
	Partition Kind = "partition"
	// FrameLoss drops LossPercent of the frames between the targets and Peers.
	FrameLoss Kind = "frame_loss"
	// Delay adds Fault.Delay to each frame between the targets and Peers.
	Delay Kind = "delay"
	// SlowNetwork limits what the targets receive from replicas to BytesPerSecond.
	SlowNetwork Kind = "slow_network"
	// SlowDisk adds Fault.Delay to each sync.
	SlowDisk Kind = "slow_disk"
	// DiskFull fails each write with ENOSPC, and restarts the targets at the end.
	DiskFull Kind = "disk_full"
	// ClockSkew adds Offset to the targets' clocks.
	ClockSkew Kind = "clock_skew"
	// LyingReplica restarts the targets with Behavior, and at the end as honest replicas.
	LyingReplica Kind = "lying_replica"
	// DishonestLedger makes a whole ledger tell Lie. What it withholds, it discloses at the end.
	DishonestLedger Kind = "dishonest_ledger"
)

// randomKinds are the faults of a random schedule. A seed draws them by index.
var randomKinds = []Kind{
	Kill, Pause, Wipe, StaleDisk, CorruptLog, Partition, FrameLoss, Delay, SlowNetwork, SlowDisk, DiskFull, ClockSkew, LyingReplica,
}

// toleratedKinds are the faults under which every ledger stays honest.
var toleratedKinds = slices.Concat(randomKinds, []Kind{Stop, SlowCPU})

func (k Kind) losesData() bool    { return k == Wipe || k == StaleDisk || k == CorruptLog }
func (k Kind) affectsLinks() bool { return k == Partition || k == FrameLoss || k == Delay }

// needsInjector reports whether the fault takes effect inside its targets' processes.
func (k Kind) needsInjector() bool {
	return k.affectsLinks() || slices.Contains([]Kind{SlowNetwork, SlowDisk, DiskFull, ClockSkew, LyingReplica}, k)
}

// Duration is a time.Duration whose JSON form is a string such as "1.5s".
type Duration struct{ time.Duration }

// MarshalText encodes d as time.Duration.String does.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText decodes d with time.ParseDuration.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Fault is one line of a schedule.
type Fault struct {
	// At counts from time 0 of the trace.
	At       Duration `json:"at"`
	Duration Duration `json:"duration"`
	Kind     Kind     `json:"fault"`
	Target   Selector `json:"target"`
	// Peers is the other end of the affected links. It defaults to all replicas. Targets
	// count as peers only if there is no other, so target "*" affects every link.
	Peers Selector `json:"peers,omitempty"`
	// OneWay limits a link fault to the frames that the targets send.
	OneWay         bool     `json:"one_way,omitempty"`
	Delay          Duration `json:"delay,omitzero"`
	Offset         Duration `json:"offset,omitzero"`
	LossPercent    int      `json:"loss_percent,omitempty"`
	CPUPercent     int      `json:"cpu_percent,omitempty"`
	BytesPerSecond int      `json:"bytes_per_second,omitempty"`
	Behavior       string   `json:"behavior,omitempty"`
	Lie            string   `json:"lie,omitempty"`
	ReceiptCount   uint32   `json:"receipt_count,omitempty"`
	// Undetectable makes a replica trust a StaleDisk copy, as it does a snapshot of its whole machine.
	Undetectable bool `json:"undetectable,omitempty"`
}

// String returns f as a schedule line.
func (f Fault) String() string {
	line, _ := json.Marshal(f) // No field can fail to encode.
	return string(line)
}

func (f *Fault) validateTimes() error {
	if f.At.Duration < 0 || f.Duration.Duration <= 0 {
		return fmt.Errorf("at is %v and duration is %v, expected a non-negative and a positive value", f.At, f.Duration)
	}
	return nil
}

func (f *Fault) validate(ledgerCount int) error {
	switch {
	case f.Kind != DishonestLedger && !slices.Contains(toleratedKinds, f.Kind):
		return fmt.Errorf("fault is %q, expected %s or one of %v", f.Kind, DishonestLedger, toleratedKinds)
	case (f.Kind == DishonestLedger) != (lieScripts[f.Lie] != nil):
		return fmt.Errorf("fault dishonest_ledger, and no other, needs a lie from %v", slices.Sorted(maps.Keys(lieScripts)))
	case (f.Kind == Delay || f.Kind == SlowDisk) != (f.Delay.Duration > 0):
		return errors.New("faults delay and slow_disk, and no others, need a positive delay")
	case (f.Kind == FrameLoss) != (f.LossPercent > 0) || f.LossPercent > 100:
		return errors.New("fault frame_loss, and no other, needs a loss_percent of 1 to 100")
	case (f.Kind == SlowCPU) != (f.CPUPercent > 0) || f.CPUPercent > 99:
		return errors.New("fault slow_cpu, and no other, needs a cpu_percent of 1 to 99")
	case (f.Kind == SlowNetwork) != (f.BytesPerSecond > 0):
		return errors.New("fault slow_network, and no other, needs a positive bytes_per_second")
	case (f.Kind == ClockSkew) != (f.Offset.Duration != 0):
		return errors.New("fault clock_skew, and no other, needs an offset")
	case (f.Lie == byzantine.ParkedStepFlood.Name) != (f.ReceiptCount > 0):
		return errors.New("lie parked_step_flood, and no other, needs a receipt_count")
	case f.Kind != LyingReplica && f.Behavior != "":
		return fmt.Errorf("fault %s takes no behavior", f.Kind)
	case f.Undetectable && f.Kind != StaleDisk:
		return errors.New("only fault stale_disk takes undetectable")
	case !f.Kind.affectsLinks() && (f.Peers != "" || f.OneWay):
		return fmt.Errorf("fault %s takes neither peers nor one_way", f.Kind)
	}
	_, err := f.Target.parse(ledgerCount)
	if err == nil && f.Peers != "" {
		_, err = f.Peers.parse(ledgerCount)
	}
	if err == nil && f.Kind == LyingReplica {
		_, err = byzantine.ParseBehavior(f.Behavior)
	}
	return err
}

// ListDishonestLedgers returns the targets of the DishonestLedger faults. They
// must be the last ledgers of the network, so that a trace can avoid them.
func ListDishonestLedgers(faults []Fault, ledgerCount int) ([]label.LedgerID, error) {
	var dishonest label.Set
	for _, fault := range faults {
		if fault.Kind != DishonestLedger {
			continue
		}
		terms, err := fault.Target.parse(ledgerCount)
		if err != nil {
			return nil, err
		}
		var liars label.Set
		for _, term := range terms {
			liars = liars.Union(term.ledgers)
		}
		if liars.Intersects(dishonest) || liars.Len() > 2 || (liars.Len() == 2) != (fault.Lie == byzantine.Collusion.Name) {
			return nil, fmt.Errorf("%w: lie %s has target %q, expected one ledger (collusion: two) that tells no other lie",
				ErrInvalidSchedule, fault.Lie, fault.Target)
		}
		dishonest = dishonest.Union(liars)
	}
	if dishonest.Intersects(label.NewRangeSet(max(ledgerCount-dishonest.Len(), minHonestLedgerCount))) {
		return nil, fmt.Errorf("%w: dishonest ledgers are %v, expected the last of the %d ledgers, after at least %d honest ones",
			ErrInvalidSchedule, dishonest, ledgerCount, minHonestLedgerCount)
	}
	return dishonest.Members(), nil
}

// ReadSchedule parses a schedule for ledgerCount ledgers: one JSON Fault per
// line. It skips empty lines and those that start with #.
func ReadSchedule(input io.Reader, ledgerCount int) ([]Fault, error) {
	var faults []Fault
	scanner := bufio.NewScanner(input)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(scanner.Bytes())
		if len(line) == 0 || line[0] == '#' {
			continue
		}
		var fault Fault
		decoder := json.NewDecoder(bytes.NewReader(line))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&fault)
		if err == nil && decoder.More() {
			err = errors.New("expected one fault per line")
		}
		if err == nil {
			err = cmp.Or(fault.validate(ledgerCount), fault.validateTimes())
		}
		if err != nil {
			return nil, fmt.Errorf("%w: line %d: %w", ErrInvalidSchedule, lineNumber, err)
		}
		faults = append(faults, fault)
	}
	return faults, scanner.Err()
}
