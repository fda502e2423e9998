import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Exercises MariaDB Connector/J in each of its statement modes, and prints one receipt. */
public class JdbcClient {
  private static final String DATABASE = System.getenv("DB_NAME");
  private static final BigDecimal PRICE = new BigDecimal("12345678901234567.0001");
  private static final Timestamp CREATED = Timestamp.valueOf("2027-01-08 12:00:00.000001");

  public static void main(String[] arguments) throws SQLException {
    String url = "jdbc:mariadb://" + System.getenv("DB_HOST") + ":" + System.getenv("DB_PORT") + "/" + DATABASE;
    Object receipt = null;
    for (String options : List.of("", "?useServerPrepStmts=true", "?rewriteBatchedStatements=true")) {
      try (Connection connection = DriverManager.getConnection(url + options, System.getenv("DB_USER"), System.getenv("DB_PASSWORD"))) {
        Statement statement = connection.createStatement();
        statement.execute("DROP TABLE IF EXISTS parts, items");
        statement.execute("CREATE TABLE items (id BIGINT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), price DECIMAL(21,4),"
            + " created DATETIME(6), is_sold BOOLEAN, UNIQUE KEY by_name (name))");
        statement.execute("CREATE TABLE parts (id INT PRIMARY KEY, item_id BIGINT, FOREIGN KEY (item_id) REFERENCES items (id))");
        testBatch(connection);
        testMetadata(connection.getMetaData());
        testUpdatableResultSet(connection);
        testTransaction(connection);
        receipt = readColumn(statement.executeQuery("SELECT LAST_RECEIPT() AS receipt"), "receipt").get(0);
      }
    }
    System.out.println(receipt);
  }

  private static void testBatch(Connection connection) throws SQLException {
    PreparedStatement insert = connection.prepareStatement("INSERT INTO items VALUES (NULL, ?, ?, ?, ?)", Statement.RETURN_GENERATED_KEYS);
    for (String name : List.of("bj\u00f6rk", "pine", "oak")) {
      insert.setString(1, name);
      insert.setBigDecimal(2, PRICE);
      insert.setTimestamp(3, CREATED);
      insert.setBoolean(4, true);
      insert.addBatch();
    }
    insert.executeBatch();
    assertEquals("[1, 2, 3]", readColumn(insert.getGeneratedKeys(), "insert_id").toString());
    PreparedStatement select = connection.prepareStatement("SELECT * FROM items WHERE id = ?");
    select.setLong(1, 1);
    select.setQueryTimeout(60);
    select.setMaxRows(1);
    for (var expected : Map.of("id", 1L, "name", "bj\u00f6rk", "price", PRICE, "created", CREATED, "is_sold", true).entrySet()) {
      assertEquals(List.of(expected.getValue()), readColumn(select.executeQuery(), expected.getKey()));
    }
  }

  private static void testMetadata(DatabaseMetaData metadata) throws SQLException {
    assertEquals(List.of("items", "parts"), readColumn(metadata.getTables(DATABASE, null, "%", new String[] {"TABLE"}), "TABLE_NAME"));
    assertEquals(List.of("id", "name", "price", "created", "is_sold"), readColumn(metadata.getColumns(DATABASE, null, "items", "%"), "COLUMN_NAME"));
    assertEquals(List.of("id"), readColumn(metadata.getPrimaryKeys(DATABASE, null, "items"), "COLUMN_NAME"));
    assertEquals(Set.of("PRIMARY", "by_name"), Set.copyOf(readColumn(metadata.getIndexInfo(DATABASE, null, "items", true, true), "INDEX_NAME")));
    assertEquals(List.of("items"), readColumn(metadata.getImportedKeys(DATABASE, null, "parts"), "PKTABLE_NAME"));
    assertEquals(List.of("parts"), readColumn(metadata.getExportedKeys(DATABASE, null, "items"), "FKTABLE_NAME"));
  }

  /** The driver builds its statements from the names in the column descriptions, which also carry the height label. */
  private static void testUpdatableResultSet(Connection connection) throws SQLException {
    Statement statement = connection.createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE);
    assertEquals(List.of("catalog"), readColumn(statement.executeQuery("SELECT @@ledger_label AS form"), "form"));
    ResultSet rows = statement.executeQuery("SELECT * FROM items ORDER BY id");
    rows.next();
    rows.updateString("name", "birch");
    rows.updateRow();
    rows.next();
    rows.deleteRow();
    rows.moveToInsertRow();
    rows.updateString("name", "elm");
    rows.insertRow();
    assertEquals(List.of("birch", "oak", "elm"), readColumn(statement.executeQuery("SELECT * FROM items ORDER BY id"), "name"));
  }

  private static void testTransaction(Connection connection) throws SQLException {
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    assertEquals(Connection.TRANSACTION_SERIALIZABLE, connection.getTransactionIsolation());
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    assertEquals(1, statement.executeUpdate("DELETE FROM items WHERE name = 'OAK'"));
    Savepoint savepoint = connection.setSavepoint();
    statement.executeUpdate("DELETE FROM items");
    connection.rollback(savepoint);
    try {
      statement.executeUpdate("INSERT INTO parts VALUES (1, 999)");
      throw new AssertionError("expected a foreign-key violation");
    } catch (SQLIntegrityConstraintViolationException violation) {
      assertEquals(1452, violation.getErrorCode());
    }
    connection.commit();
    assertEquals(List.of("birch", "elm"), readColumn(statement.executeQuery("SELECT name FROM items ORDER BY id"), "name"));
  }

  private static List<Object> readColumn(ResultSet rows, String name) throws SQLException {
    List<Object> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getObject(name));
    }
    return values;
  }

  private static void assertEquals(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", actual " + actual);
    }
  }
}
