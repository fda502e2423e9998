const { DB_HOST, DB_PORT, DB_USER, DB_PASSWORD, DB_NAME } = process.env;

module.exports = { dialect: 'mysql', host: DB_HOST, port: DB_PORT, username: DB_USER, password: DB_PASSWORD, database: DB_NAME, logging: false };
