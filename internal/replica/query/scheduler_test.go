package query

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/receipt"
)

// submitJobs submits count jobs of one millisecond on a new stream of the certificate key. The result sums those served.
func submitJobs(service *Service, key byte, class cost, count int) (*time.Duration, *looptest.Client) {
	client, served := looptest.NewClient(session.Client{Key: receipt.PublicKey{key}}, 64<<20), new(time.Duration)
	for range count {
		service.submitJob(job{Reply: client.Reply, class: class, serve: func(job) time.Duration {
			*served += time.Millisecond
			return time.Millisecond
		}})
	}
	return served, client
}

// runSteps takes the steps that the scheduler asks for within duration.
func runSteps(service *Service, host *looptest.Host, duration time.Duration) {
	for end := host.Loop.Now().Add(duration); service.NextServeTime() <= end; {
		host.AdvanceTime(service.NextServeTime().Sub(host.Loop.Now()))
		service.ServeDeferred()
	}
}

func TestFloodIsLimitedToTheBudgetOfItsCertificate(t *testing.T) {
	service, host := newTestService(new(fakeReplica))
	served, client := submitJobs(service, 1, costNone, 4000)
	secondStream, _ := submitJobs(service, 1, costNone, 1)
	other, _ := submitJobs(service, 2, costNone, 1)
	if *served != burstWork || *secondStream != 0 || *other == 0 {
		t.Fatalf("at once the flood got %s, its second stream %s and another certificate %s; expected %s, 0s and 1ms", *served, *secondStream, *other, burstWork)
	}
	runSteps(service, host, readTimeout)
	expected := burstWork + time.Duration(minWorkRate*float64(readTimeout))
	if (*served - expected).Abs() > 2*time.Millisecond {
		t.Errorf("the flood got %s within %s, expected %s", *served, readTimeout, expected)
	}
	service.Sweep()
	failures := client.TakeResponse().Errors
	if len(failures) != 4000-int(served.Milliseconds()) || failures[0].Code != api.ErrorCode_OVERLOADED || client.Sessions.PendingBytes() != 0 {
		t.Errorf("%d jobs failed and %d bytes stay charged, expected OVERLOADED for all unserved ones", len(failures), client.Sessions.PendingBytes())
	}
	host.AdvanceTime(time.Second)
	service.ServeDeferred()
	if len(service.accounts) > 0 || service.NextServeTime() != clock.Never {
		t.Errorf("%d accounts remain, expected an idle scheduler", len(service.accounts))
	}
}

func TestIdleMachineRaisesTheBudget(t *testing.T) {
	service, host := newTestService(new(fakeReplica))
	service.config.GetIdleCPURatio = func() float64 { return 1 }
	served, _ := submitJobs(service, 1, costState|costScan, 1000)
	runSteps(service, host, time.Second)
	if expected := maxBulkDeficit + time.Second/2; (*served - expected).Abs() > 2*time.Millisecond {
		t.Errorf("the scans got %s within 1s, expected %s", *served, expected)
	}
}

func TestScansDoNotDelayReadsOfTheSameCertificate(t *testing.T) {
	service, host := newTestService(new(fakeReplica))
	submitJobs(service, 1, costState|costScan, 1000)
	runSteps(service, host, time.Second)
	reads, _ := submitJobs(service, 1, costState, 5)
	if *reads != 5*time.Millisecond || service.DeferredCount() == 0 {
		t.Errorf("reads got %s at once beside %d waiting scans, expected 5ms", *reads, service.DeferredCount())
	}
}

func TestManyCertificatesShareShortSteps(t *testing.T) {
	const certificateCount = 20
	replica := &fakeReplica{votedHeight: 1}
	service, _ := newTestService(replica)
	var totals []*time.Duration
	for key := range byte(certificateCount) {
		served, _ := submitJobs(service, key, costState|costScan, 100)
		totals = append(totals, served)
	}
	replica.committedHeight = 1
	for range certificateCount {
		service.ServeDeferred()
	}
	for key, served := range totals {
		if *served != maxStepBulkWork {
			t.Errorf("certificate %d got %s in %d steps, expected %s", key, *served, certificateCount, maxStepBulkWork)
		}
	}
}

func TestArchiveQueryLimitIsPerCertificate(t *testing.T) {
	service, host := newTestService(&fakeReplica{committedHeight: 1})
	for range maxArchiveQueries {
		queryFirstEvents(t, service, 1).Sessions.CloseSession(0)
	}
	waiting := queryFirstEvents(t, service, 1)
	queryFirstEvents(t, service, 2)
	taskCount := host.FinishTasks()
	if deficit := service.accounts[receipt.PublicKey{2}].bulkDeficit; taskCount != maxClientArchiveQueries+1 || deficit < blockReadCost {
		t.Errorf("%d queries ran and the last one cost %s, expected %d and at least %s", taskCount, deficit, maxClientArchiveQueries+1, blockReadCost)
	}
	service.ServeDeferred()
	taskCount = host.FinishTasks()
	if taskCount != 1 || len(waiting.TakeResponse().Queries) != 1 {
		t.Errorf("%d waiting queries ran, expected only that of the open stream", taskCount)
	}
}

func TestResponseBytesAreCharged(t *testing.T) {
	service, _ := newTestService(new(fakeReplica))
	client := looptest.NewClient(session.Client{}, 64<<20)
	service.HandleQuery(client.Reply, api.QueryKeys, []byte("{}"))
	byteCount := len(client.TakeResponse().Queries[0].Body)
	if deficit := service.accounts[receipt.PublicKey{}].smallDeficit; deficit < queryCost+time.Duration(byteCount)*bodyByteCost {
		t.Errorf("a response of %d bytes cost only %s", byteCount, deficit)
	}
}

func TestSearchesLeaveSlotsForOtherArchiveQueries(t *testing.T) {
	service, host := newTestService(&fakeReplica{committedHeight: 1})
	client := looptest.NewClient(session.Client{}, 64<<20)
	searchClass, startedCounts := definitions[auditquery.QueryMovePage].cost, map[int]int{}
	for index, class := range []cost{searchClass, costArchive} {
		for range maxClientArchiveQueries {
			service.submitJob(job{Reply: client.Reply, class: class, serve: func(job) time.Duration {
				startedCounts[index]++
				service.runInBackground(client.Reply, class, func() {}, func() time.Duration { return 0 })
				return 0
			}})
		}
	}
	if startedCounts[0] != 1 || startedCounts[1] != maxClientArchiveQueries-1 {
		t.Errorf("%d searches and %d other queries have started, expected 1 and %d", startedCounts[0], startedCounts[1], maxClientArchiveQueries-1)
	}
	host.FinishTasks()
	service.ServeDeferred()
	if startedCounts[0] != 2 {
		t.Errorf("%d searches have started after the first one ended, expected 2", startedCounts[0])
	}
}
