# gms_pure_go selects go-mysql-server's regular expression engine that needs neither cgo nor ICU.
BUILD_TAGS := gms_pure_go
GOLANGCI_LINT_VERSION := v2.15.0
GO_FLAGS := -trimpath -tags $(BUILD_TAGS)
export CGO_ENABLED ?= 0

.PHONY: build dev test lint clean

build:
	go build $(GO_FLAGS) -o bin/ ./cmd/vinterdb ./cmd/vinterdb-audit

dev: build
	exec bin/vinterdb dev $(DEV_FLAGS)

test:
	go test $(GO_FLAGS) -timeout 30m ./...

lint: bin/golangci-lint
	go vet $(GO_FLAGS) ./...
	bin/golangci-lint run ./...

bin/golangci-lint:
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

clean:
	rm -rf bin dist
