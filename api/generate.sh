#!/bin/sh
# Regenerates the Go code of the .proto files. It needs protoc and, on PATH,
#   google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
#   google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
#   github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
set -eu
cd "$(dirname "$0")/.."
protoc --go_out=paths=source_relative:. \
	--go-vtproto_out=paths=source_relative,features=marshal+unmarshal_unsafe+size+pool:. \
	--go-vtproto_opt=pool=github.com/tevora-clearing/tessera/api.ResponseBatch api/api.proto
protoc --go-grpc_out=paths=source_relative:. api/service/service.proto
