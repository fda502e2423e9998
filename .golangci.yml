version: "2"
run:
  tests: true
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, misspell, nolintlint, unconvert, rowserrcheck]
  settings:
    # Imports point down the package table in docs/internals/architecture.md. Tests and their support packages are exempt.
    depguard:
      rules:
        every-package-has-a-layer:
          list-mode: lax
          deny: [{pkg: github.com/vinterhall/vinterdb/internal, desc: the package is outside the layers}]
          allow:
            - &dev github.com/vinterhall/vinterdb/internal/dev
            - &tool github.com/vinterhall/vinterdb/internal/tool
            - &role github.com/vinterhall/vinterdb/internal/role
            - &sql github.com/vinterhall/vinterdb/internal/sql
            - &audit github.com/vinterhall/vinterdb/internal/audit
            - &party github.com/vinterhall/vinterdb/internal/party
            - &network github.com/vinterhall/vinterdb/internal/network
            - &txn github.com/vinterhall/vinterdb/internal/txn
            - &replay github.com/vinterhall/vinterdb/internal/replay
            - &storage github.com/vinterhall/vinterdb/internal/storage
            - &format github.com/vinterhall/vinterdb/internal/format
            - &base github.com/vinterhall/vinterdb/internal/base
        tool-imports-no-higher-layer:
          files: ["**/internal/tool/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev]
        role-imports-no-higher-layer:
          files: ["**/internal/role/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool]
        sql-imports-no-higher-layer:
          files: ["**/internal/sql/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role]
        audit-imports-no-higher-layer:
          files: ["**/internal/audit/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role, pkg: *sql]
        party-imports-no-higher-layer:
          files: ["**/internal/party/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role, pkg: *sql, pkg: *audit]
        network-imports-no-higher-layer:
          files: ["**/internal/network/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role, pkg: *sql, pkg: *audit, pkg: *party]
        txn-imports-no-higher-layer:
          files: ["**/internal/txn/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role, pkg: *sql, pkg: *audit, pkg: *party, pkg: *network]
        replay-imports-no-higher-layer:
          files: ["**/internal/replay/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role, pkg: *sql, pkg: *audit, pkg: *party, pkg: *network, pkg: *txn]
        storage-imports-no-higher-layer:
          files: ["**/internal/storage/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role, pkg: *sql, pkg: *audit, pkg: *party, pkg: *network, pkg: *txn, pkg: *replay]
        format-imports-no-higher-layer:
          files: ["**/internal/format/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role, pkg: *sql, pkg: *audit, pkg: *party, pkg: *network, pkg: *txn, pkg: *replay, pkg: *storage]
        base-imports-no-higher-layer:
          files: ["**/internal/base/**", "**/client/*.go", "!$test", "!**/*test/*.go"]
          deny: [pkg: *dev, pkg: *tool, pkg: *role, pkg: *sql, pkg: *audit, pkg: *party, pkg: *network, pkg: *txn, pkg: *replay, pkg: *storage, pkg: *format]
        api-clients-import-no-node-runtime:
          files: ["**/internal/network/{alarmstore,apiclient,httpapi,nodeconfig}/*.go", "**/internal/audit/**", "!$test", "!**/*test/*.go"]
          deny: [pkg: github.com/vinterhall/vinterdb/internal/network/node$, pkg: github.com/prometheus]
        proof-imports-only-the-standard-library:
          list-mode: strict
          files: ["**/proof/*.go", "**/proof/*/*.go", "!$test"]
          allow: [$gostd, github.com/vinterhall/vinterdb/proof]
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
