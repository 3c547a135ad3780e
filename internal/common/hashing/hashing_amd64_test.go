package hashing

import (
	"os"
	"os/exec"
	"testing"
)

func TestWithFewerInstructionSets(t *testing.T) {
	for _, setting := range []string{"cpu.avx512f=off", "cpu.avx2=off"} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "TestEverySize|FuzzBatch")
		command.Env = append(os.Environ(), "GODEBUG="+setting)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("with %s: %v\n%s", setting, err, output)
		}
	}
}
