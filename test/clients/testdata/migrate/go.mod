module migrate

go 1.26.2

require github.com/golang-migrate/migrate/v4 v4.20.1

require github.com/go-sql-driver/mysql v1.5.0 // indirect
