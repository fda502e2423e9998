# Migrates with ActiveRecord's defaults, which take a named lock. Loading the schema dump must reproduce it.
require "active_record"
require "stringio"

ActiveRecord::Base.establish_connection(
  adapter: "mysql2", host: ENV["DB_HOST"], port: ENV["DB_PORT"], username: ENV["DB_USER"], password: ENV["DB_PASSWORD"], database: ENV["DB_NAME"]
)

class CreateOffers < ActiveRecord::Migration[6.1]
  def change
    create_table(:suppliers) { |table| table.string :name, null: false, index: { unique: true } }
    create_table :offers do |table|
      table.references :supplier, foreign_key: true
      table.decimal :price, precision: 8, scale: 2, default: 1.5
      table.boolean :is_sold, default: false
      table.json :details
      table.timestamps
    end
    rename_column :offers, :price, :unit_price
  end
end

class Supplier < ActiveRecord::Base
  has_many :offers
end

class Offer < ActiveRecord::Base; end

def dump_schema
  ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
end

ActiveRecord::Migrator.new(:up, [CreateOffers.new("CreateOffers", 1)], ActiveRecord::SchemaMigration).migrate
Supplier.create!(name: "birch").offers.create!(details: { port: "Oslo" })
totals = Supplier.joins(:offers).group(:name).sum(:unit_price)
raise "unexpected totals #{totals}" unless totals == { "birch" => 1.5 }

expected = dump_schema
raise expected unless expected.include?('add_foreign_key "offers", "suppliers"')

eval(expected)
raise "expected #{expected}, actual #{dump_schema}" unless dump_schema == expected
