package e2e

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/common/idlist"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// checkSearchDuringOutage stops one ledger of an upgraded network and restarts the others. A participant
// must then verify the receipts among ids that do not depend on it, and the lists must protect those that it has issued.
// A network that was created with rules version 4 or later has no lists.
func checkSearchDuringOutage(auditor profile, network *devnet.Network, ids []receipt.ID) {
	const downLedger, mirror label.LedgerID = 1, 0
	t, participant := auditor.t, newProfile(auditor.t)
	enrollClient(auditor, participant, "--name", "participant")
	sdk := participant.openClient()
	var unrelatedIDs, issuedIDs []receipt.ID
	for ledger := range label.LedgerID(loadedLedgerCount) {
		views, err := sdk.Read(newContext(t), ledger, ids...)
		requireNoError(t, err)
		for _, view := range views {
			switch {
			case view.Status != message.StatusActive || view.State.ID.GetHome() == downLedger:
			case view.State.Backing.Contains(downLedger):
				issuedIDs = append(issuedIDs, view.State.ID)
			case !view.Label.Ledgers().Contains(downLedger):
				unrelatedIDs = append(unrelatedIDs, view.State.ID)
			}
		}
	}
	hasLists := !sdk.Network().HasOnlyHomeIDs()
	if len(unrelatedIDs) < 20 || hasLists && len(issuedIDs) < 20 {
		t.Fatalf("the fixture has %d unrelated and %d issued receipts, expected at least 20 of each", len(unrelatedIDs), len(issuedIDs))
	}
	if hasLists {
		for index := range uint8(proof.ReplicaCount) {
			waitUntil(t, func() error {
				return checkIDsAreListed(participant, sdk, proof.ReplicaID{Ledger: mirror, Index: index}, downLedger, issuedIDs)
			})
		}
		t.Logf("found %d receipts in the lists", len(issuedIDs))
	}
	for _, id := range network.ListReplicas() {
		requireNoError(t, network.KillReplica(id))
		if id.Ledger != downLedger {
			requireNoError(t, network.StartReplica(id))
		}
	}
	waitUntil(t, func() error {
		found, err := sdk.FindReceipts(newContext(t), unrelatedIDs...)
		for _, record := range found {
			if record.IsControllerUnverified || record.IsTaintUnverified || record.Unavailable != label.NewSet(downLedger) {
				return fmt.Errorf("record is %+v, expected it to be verified without ledger %d", record, downLedger)
			}
		}
		return err
	})
	shown := runForResult[display.Receipt](participant, "show", unrelatedIDs[0].String())
	requireDeepEqual(t, "controller_unverified and unavailable_ledgers", []any{shown.ControllerUnverified, shown.UnavailableLedgers}, []any{false, []int{int(downLedger)}})
	t.Logf("verified %d receipts during the outage", len(unrelatedIDs))
}

func checkIDsAreListed(user profile, sdk *client.Client, mirror proof.ReplicaID, issuer label.LedgerID, ids []receipt.ID) error {
	for chunk := range slices.Chunk(ids, api.MaxIDListQueryIDs) {
		query, _ := json.Marshal(api.IDListQuery{Issuer: issuer, ReceiptIDs: chunk})
		answer, err := sdk.QueryReplica(newContext(user.t), mirror, api.QueryIDList, query)
		if err != nil {
			return err
		}
		var result api.IDListResult
		requireNoError(user.t, json.Unmarshal(answer, &result))
		for index, id := range chunk {
			isAbsent, err := idlist.VerifyAbsence(sdk.Keyring(), proof.ReplicaID{Ledger: issuer, Index: mirror.Index}, result.Pages[index], id)
			if isAbsent || err != nil {
				user.t.Fatalf("receipt %v: isAbsent is %t and error is %v, expected it in the list", id, isAbsent, err)
			}
		}
	}
	return nil
}
