// Package strictjson decodes the JSON that users write.
package strictjson

import (
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// strictOptions add to the library's defaults, which match names exactly and reject repeated ones.
// A null is rejected because it is what a caller's unset variable becomes.
var strictOptions = json.JoinOptions(json.RejectUnknownMembers(true),
	json.WithUnmarshalers(json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ any) error {
		if decoder.PeekKind() == 'n' {
			return errors.New("expected a value instead of null; omit the field to get its default")
		}
		return errors.ErrUnsupported // selects the default decoding
	})))

// Unmarshal accepts only JSON of which every part takes effect.
func Unmarshal(encoded []byte, target any) error {
	err := json.Unmarshal(encoded, target, strictOptions)
	if semantic, found := errors.AsType[*json.SemanticError](err); found {
		switch field := strings.TrimPrefix(string(semantic.JSONPointer), "/"); {
		case errors.Is(err, json.ErrUnknownName):
			return fmt.Errorf("unknown field %.64q; names are case-sensitive", field)
		case semantic.Err != nil:
			return fmt.Errorf("field %.64q: %w", field, semantic.Err)
		default:
			return fmt.Errorf("field %.64q has the wrong JSON type, expected %v", field, semantic.GoType.Kind())
		}
	}
	return err
}
