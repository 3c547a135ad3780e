package cli

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/termsform"
)

// periodFlag is a positive duration that can also be given in days.
type periodFlag time.Duration

func (f *periodFlag) Type() string   { return "duration" }
func (f *periodFlag) String() string { return termsform.FormatPeriod(time.Duration(*f)) }

func (f *periodFlag) Set(text string) error {
	period, err := termsform.ParsePeriod(text)
	*f = periodFlag(period)
	return err
}
