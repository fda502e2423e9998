package differential

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// compareMetadata compares what migration tools and drivers read about tables and result columns.
func compareMetadata(t *testing.T, socket string) {
	servers := newSampleComparison(t, socket)
	servers.executeOnAll(`CREATE TABLE parts (
		id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(10) COLLATE utf8mb4_bin NOT NULL DEFAULT 'it''s' COMMENT 'shown',
		is_sold BOOLEAN DEFAULT TRUE, mass MEDIUMINT UNSIGNED UNIQUE, price DECIMAL(5,2) DEFAULT -1.5, flags BIT(3) DEFAULT 5,
		created TIMESTAMP NOT NULL DEFAULT NOW(), changed DATETIME(3) DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3),
		note MEDIUMTEXT, token CHAR(36) CHARACTER SET ascii DEFAULT (UUID()), code VARBINARY(3) DEFAULT 'a', due DATE DEFAULT '2027-1-1', sample INT,
		UNIQUE KEY by_name (name, is_sold), KEY by_note (note(5)), CHECK (mass > 0),
		CONSTRAINT of_sample FOREIGN KEY (sample) REFERENCES samples (id) ON DELETE CASCADE) COMMENT 'all parts'`,
		"CREATE VIEW prices AS SELECT mass, note FROM parts")
	const inDatabase, inConstraintDatabase = " WHERE table_schema = DATABASE()", " WHERE constraint_schema = DATABASE()"
	for _, query := range []string{
		"SELECT * FROM information_schema.columns" + inDatabase,
		"SELECT * FROM information_schema.key_column_usage" + inDatabase,
		"SELECT * FROM information_schema.table_constraints" + inDatabase,
		"SELECT * FROM information_schema.referential_constraints" + inConstraintDatabase,
		"SELECT * FROM information_schema.check_constraints" + inConstraintDatabase,
		"SELECT * FROM information_schema.schemata WHERE schema_name = DATABASE()",
		"SELECT table_name, table_type, engine, table_collation, table_comment FROM information_schema.tables" + inDatabase,
		"SELECT table_name, non_unique, index_name, seq_in_index, column_name, sub_part, nullable FROM information_schema.statistics" + inDatabase,
		"SHOW FULL COLUMNS FROM parts" + orderedSuffix, "SHOW COLUMNS FROM samples LIKE 'c_d%'", "SHOW FIELDS FROM prices WHERE `Null` = 'YES'",
		"SHOW INDEX FROM parts WHERE Key_name = 'PRIMARY'", "SHOW FULL TABLES" + orderedSuffix, "SHOW TABLES LIKE 'p%'",
		"SHOW CHARACTER SET LIKE 'utf8%'", "SHOW TRIGGERS", "SHOW COLUMNS FROM absent", "SHOW TABLES FROM absent",
	} {
		servers.compareStatement(query)
	}
	for _, selected := range []string{
		"*", "id + 1, c_int / 3, c_decimal * 1.5, c_unsigned + 1, c_float + 1, -c_decimal, c_int DIV 2, id = 1, 1.50, 'a', NULL",
		"COUNT(*), SUM(c_int), AVG(c_decimal), SUM(c_double), MIN(c_date), MAX(c_tiny), JSON_ARRAYAGG(id)",
		"COALESCE(c_tiny, c_int), IFNULL(c_int, 0), IF(id, c_int, c_decimal), COALESCE(c_date, c_datetime), ROUND(c_decimal, 1), FLOOR(c_int)",
		"CONCAT(c_varchar, id), CONCAT(c_binary, 'a'), c_date + INTERVAL 1 DAY, c_date + INTERVAL 1 HOUR, TIME(c_datetime), CAST(id AS DECIMAL(5,2))",
	} {
		query := "SELECT " + selected + " FROM samples WHERE id = 0"
		require.Equal(t, describeColumns(t, servers.reference, query), describeColumns(t, servers.variants[0].db, query), query)
	}
}

func describeColumns(t *testing.T, db *sql.DB, query string) (descriptions []string) {
	rows, err := db.Query(query)
	require.NoError(t, err)
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	require.NoError(t, err)
	for _, column := range columns {
		isNullable, _ := column.Nullable()
		precision, scale, _ := column.DecimalSize()
		descriptions = append(descriptions, fmt.Sprintln(column.Name(), column.DatabaseTypeName(), precision, scale, isNullable))
	}
	require.NoError(t, rows.Err())
	return descriptions
}
