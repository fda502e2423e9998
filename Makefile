GOLANGCI_LINT_VERSION := v2.15.0
GO_FLAGS := -trimpath
LINK_FLAGS := -X github.com/vinterhall/vinterdb/internal/base/release.linkedCommit=$(shell git rev-parse HEAD 2>/dev/null)
export CGO_ENABLED ?= 0

RACE_PACKAGES := network/lease network/logclient network/relay network/transport party/partynode replay role/ordering role/replica role/verifier sql/dispatch sql/engine storage/ledger storage/state txn
# Each package runs its own tests in parallel. With one package per core, tests of timeouts lack CPU time.
TEST_PACKAGE_CONCURRENCY := 4
DIST_NAME = vinterdb-$(shell go env GOOS)-$(shell go env GOARCH)

.PHONY: build dev demo dist test test-race lint clean

build:
	go build $(GO_FLAGS) -ldflags '$(LINK_FLAGS)' -o bin/ ./cmd/vinterdb ./cmd/vinterdb-audit ./cmd/vinterdb-demo ./cmd/vinterdb-verify

dev: build
	exec bin/vinterdb dev $(DEV_FLAGS)

demo: build
	bin/vinterdb demo

dist:
	rm -rf dist/$(DIST_NAME)
	CGO_ENABLED=0 go build $(GO_FLAGS) -ldflags '-s -w $(LINK_FLAGS)' -o dist/$(DIST_NAME)/bin/ ./cmd/vinterdb ./cmd/vinterdb-audit ./cmd/vinterdb-demo ./cmd/vinterdb-verify
	cp -R README.md CHANGELOG.md docs journal deploy examples verifiers dist/$(DIST_NAME)/
	tar -C dist -czf dist/$(DIST_NAME).tar.gz $(DIST_NAME)

# The packages under test/ each start networks of real processes, so they run one at a time.
test:
	go test $(GO_FLAGS) -timeout 30m -p $(TEST_PACKAGE_CONCURRENCY) $$(go list $(GO_FLAGS) ./... | grep -v /vinterdb/test/)
	go test $(GO_FLAGS) -timeout 30m -p 1 -count 1 ./test/...

# The race detector needs a C compiler. A node exits at its first race, which fails the test.
test-race: export CGO_ENABLED = 1
test-race: export GORACE = halt_on_error=1
test-race:
	go test $(GO_FLAGS) -race -timeout 30m -p $(TEST_PACKAGE_CONCURRENCY) $(RACE_PACKAGES:%=./internal/%/...)
	go test $(GO_FLAGS) -race -timeout 30m -count 1 -parallel 1 ./test/mainjob

lint: bin/golangci-lint
	go vet $(GO_FLAGS) ./...
	bin/golangci-lint run ./...

bin/golangci-lint:
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

clean:
	rm -rf bin dist
