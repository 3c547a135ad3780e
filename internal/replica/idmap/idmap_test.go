package idmap

import (
	"math/rand/v2"
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

type testValue struct{ id receipt.OrderID }

func (v *testValue) GetOrderID() *receipt.OrderID { return &v.id }

func TestMapMatchesTheBuiltInMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{3, 16, 256} {
		var actual Map[*testValue]
		expected := map[receipt.OrderID]*testValue{}
		for step := range 50_000 {
			id := receipt.OrderID{31: byte(random.IntN(keyCount))}
			actual.Prefetch(&id)
			if actual.Get(&id) != expected[id] || actual.Len() != len(expected) {
				t.Fatalf("step %d: the value is %p of %d, expected %p of %d", step, actual.Get(&id), actual.Len(), expected[id], len(expected))
			}
			if expected[id] == nil {
				expected[id] = &testValue{id}
				actual.Add(expected[id])
			} else if random.IntN(2) == 0 {
				delete(expected, id)
				actual.Delete(&id)
			}
		}
	}
}
